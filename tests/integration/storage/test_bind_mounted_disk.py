"""A member's data directory is a bind mount of a directory below the root of a file system."""
import subprocess

import pytest

from local_cluster import wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import mount_tmpfs


def start_on_bind_mount(cluster, source_directory):
    directory = cluster.get_data_directory(2)
    subprocess.run(["mount", "--bind", source_directory, directory], check=True, timeout=60)
    cluster.callback(subprocess.run, ["umount", "--quiet", "--lazy", directory], timeout=60)
    return cluster.start_server(2)


@pytest.fixture
def cluster(tmp_path):
    """Server 2 is down. Its data directory was a bind mount of the disk at `mounts/disk`."""
    with SeparateServers(tmp_path, 3) as cluster:
        for server_id in range(2):
            cluster.mount_disk(server_id)
            cluster.start_server(server_id)
        mount_tmpfs(cluster, tmp_path / "mounts", "size=256m")
        mount_tmpfs(cluster, tmp_path / "mounts/disk", "size=256m")
        start_on_bind_mount(cluster, tmp_path / "mounts/disk")
        cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1)
        cluster.wait_until_healthy()
        cluster.kill_server(2)
        cluster.unmount_disk(2)
        yield cluster


def test_bind_mount_of_unmounted_disk_is_refused(cluster, tmp_path):
    subprocess.run(["umount", "--lazy", tmp_path / "mounts/disk"], check=True, timeout=60)
    assert start_on_bind_mount(cluster, tmp_path / "mounts/disk").wait(120) == 1
    assert "is not mounted" in cluster.read_log(2)
    assert "was at depth 0 of its file system, and is now at depth 1" in cluster.read_log(2)


def test_subdirectory_of_replacement_disk_is_accepted(cluster, tmp_path):
    mount_tmpfs(cluster, tmp_path / "replacement", "size=256m")
    (tmp_path / "replacement/hlfs").mkdir()
    process = start_on_bind_mount(cluster, tmp_path / "replacement/hlfs")
    wait_until(lambda: process.poll() is not None or (cluster.get_data_directory(2) / "replicas/0").exists())
    assert process.poll() is None
