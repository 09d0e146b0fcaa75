"""The operator's commands beside a failed or replaced blob disk."""
import os
import subprocess

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()


def get_blob_directory(cluster, server_id, index):
    return cluster.directory / f"blobs-{server_id}-{index}"


def create_cluster(cluster, disk_count):
    for server_id in range(3):
        paths = [get_blob_directory(cluster, server_id, index) for index in range(disk_count)]
        for path in paths:
            path.mkdir()
            skip_unless_command_succeeds("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", path)
            cluster.callback(subprocess.run, ["umount", "--quiet", "--lazy", path])
        cluster.server_options[server_id] = [f"--blob-directory={path}" for path in paths]
    cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))


def unmount_blob_disk(cluster, server_id):
    subprocess.run(["umount", "--lazy", get_blob_directory(cluster, server_id, 0)], check=True)


def can_stop(cluster, server_id):
    return cluster.run("server", "ok-to-stop", server_id, check=False).returncode == 0


@pytest.fixture
def cluster(tmp_path):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        yield cluster


def test_fsck_repairs_damaged_blobs_beside_a_failed_disk(cluster):
    create_cluster(cluster, 2)
    with hlfs.Client(cluster.client_config) as client:
        for index in range(10):
            client.write_bytes(f"/file{index}", os.urandom(100_000))

    def count_bad_copies():
        return cluster.run_json("fsck", "--verify-content", "--timeout", 60)["pending"].get("blob_copy", 0)

    unmount_blob_disk(cluster, 1)
    wait_until(lambda: "DISK_FAILED" in cluster.get_problem_codes())
    wait_until(lambda: count_bad_copies() == 0)
    paths = list(get_blob_directory(cluster, 1, 1).glob("replicas/*/blobs/??/*"))
    assert paths
    for path in paths:
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), b"damaged bytes", 5000)
    # The count is 0 if the repair finishes before fsck repeats an attempt.
    count_bad_copies()
    wait_until(lambda: not any(b"damaged bytes" in path.read_bytes() for path in paths))
    wait_until(lambda: count_bad_copies() == 0)


def test_server_without_blob_disk_is_no_remaining_voter(cluster):
    create_cluster(cluster, 1)
    unmount_blob_disk(cluster, 1)
    wait_until(lambda: "DISK_FAILED" in cluster.get_problem_codes())
    # No shard has a blob, so the sweep finds none missing.
    wait_until(lambda: "BLOBS_MISSING" not in cluster.get_problem_codes() and can_stop(cluster, 1))
    assert not can_stop(cluster, 2)


@pytest.mark.parametrize("command", [("server", "ok-to-stop", 2), ("status", "--wait", 0.001)], ids=["stop", "wait"])
def test_command_notices_a_disk_change_before_the_periodic_probe(cluster, command):
    create_cluster(cluster, 1)
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0)
    unmount_blob_disk(cluster, 1)
    assert cluster.run(*command, check=False).returncode != 0
