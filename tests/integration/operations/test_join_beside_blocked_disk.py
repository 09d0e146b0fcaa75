"""A member that answers status requests, but cannot write to its data directory, blocks no join or removal."""
import subprocess

import pytest

from local_cluster import HLFS_BINARY, wait_until
from loop_disk import LoopDisk
from separate_servers import SeparateServers
from test_faults_blob_disks import mount_tmpfs
from test_full_and_unreadable_disks import fill_file_system

CONTENT = "x" * 20_000


def mount_loop_disk(stack, image, mount_point, size):
    mount_point.mkdir(exist_ok=True)
    disk = LoopDisk(image, mount_point, size)
    disk.mount()
    stack.callback(disk.unmount)


def create_cluster_with_blocked_disk(cluster, fault):
    """Forms a cluster of servers 0 to 2, and applies `fault` to server 2's disk. Returns that server's process."""
    image_directory = cluster.directory / "images"
    for server_id in (0, 1, 3):
        cluster.mount_disk(server_id)
    if fault == "hung":
        mount_tmpfs(cluster, cluster.directory / "tmpfs", "size=512m")
        mount_loop_disk(cluster, cluster.directory / "tmpfs/disk.image", image_directory, 384 << 20)
        mount_loop_disk(cluster, image_directory / "disk.image", cluster.get_data_directory(2), 256 << 20)
    else:
        cluster.mount_disk(2)
    processes = [cluster.start_server(server_id) for server_id in range(4)]
    cluster.run("cluster", "create", "--shards-per-server", 4,
                *(f"{address},domain=rack{index},weight=1" for index, address in enumerate(cluster.addresses[:3])))
    cluster.wait_until_healthy()
    cluster.run("put", "-", "/file", input=CONTENT)
    if fault == "hung":
        # This blocks the requests of the loop device below the data directory.
        subprocess.run(["fsfreeze", "--freeze", image_directory], check=True, timeout=60)
        cluster.callback(subprocess.run, ["fsfreeze", "--unfreeze", image_directory], check=True, timeout=60)
    else:
        fill_file_system(cluster.get_data_directory(2))
    return processes[2]


def start_join(cluster):
    """Returns the process of `cluster join` once the cluster map lists server 3."""
    process = cluster.enter_context(subprocess.Popen([HLFS_BINARY, "--config", cluster.admin_config, "cluster", "join",
                                                      f"{cluster.addresses[3]},domain=rack3,weight=1"]))
    cluster.callback(process.kill)
    wait_until(lambda: "rack3" in cluster.run("status", check=False).stdout)
    return process


@pytest.mark.parametrize("fault", ["hung", "full"])
def test_removal_of_blocked_member_finishes_join(tmp_path, fault):
    with SeparateServers(tmp_path, 4) as cluster:
        blocked_process = create_cluster_with_blocked_disk(cluster, fault)
        join_process = start_join(cluster)
        cluster.run("server", "remove", 2)
        assert join_process.wait(180) == 0
        cluster.wait_for_rebalance()
        cluster.wait_until_healthy()
        assert blocked_process.poll() is None
        assert cluster.run("get", "/file", "-").stdout == CONTENT
        assert cluster.run_json("fsck")["file_count"] == 1


@pytest.mark.parametrize("fault", ["hung", "full"])
def test_join_finishes_beside_blocked_member(tmp_path, fault):
    with SeparateServers(tmp_path, 4) as cluster:
        create_cluster_with_blocked_disk(cluster, fault)
        assert start_join(cluster).wait(180) == 0
        assert cluster.run("get", "/file", "-").stdout == CONTENT
