"""Damage to the files of a data directory that only a start reads."""
import os

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()


def flip_bit(path):
    offset = min(path.stat().st_size // 2, 20)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def count_damaged_copies(cluster):
    return cluster.run_json("fsck", "--verify-content", "--timeout", 120)["pending"].get("row_copy", 0)


@pytest.mark.parametrize("pattern", ["*/MANIFEST-*", "*/CURRENT"])
def test_fsck_has_rows_with_a_damaged_manifest_rebuilt(start_cluster, pattern):
    cluster = start_cluster(3, 0, 1)
    cluster.run("put", "-", "/file", input="content")
    assert count_damaged_copies(cluster) == 0
    for server_id in range(3):
        path = max(cluster.get_data_directory(server_id).glob(f"replicas/0/rows/{pattern}"))
        flip_bit(path)
        # The count is 0 if the rebuild finishes before fsck repeats its attempt.
        assert count_damaged_copies(cluster) <= 1
        assert "cannot verify the rows" in (cluster.directory / f"log/server-{server_id}.log").read_text()
        wait_until(lambda: count_damaged_copies(cluster) == 0)
        cluster.wait_until_healthy()
    for server_id in range(3):
        cluster.kill_server(server_id)
    for server_id in range(3):
        cluster.start_server(server_id)
    cluster.wait_until_healthy()
    assert cluster.run("get", "/file", "-").stdout == "content"


def restart_servers(cluster, server_count):
    for server_id in range(server_count):
        cluster.kill_server(server_id)
    for server_id in range(server_count):
        cluster.start_server(server_id)
    cluster.wait_until_healthy()


def verify_content_until(cluster, predicate):
    """Repeats fsck until `predicate` is true. Its exit status is ignored, because a damaged replica may still lead."""
    def verify_content():
        cluster.run("fsck", "--verify-content", "--timeout", 1, check=False)
        return predicate()

    wait_until(verify_content)


def test_rows_are_rebuilt_if_every_manifest_is_damaged(start_cluster):
    cluster = start_cluster(3, 0, 1)
    cluster.run("put", "-", "/file", input="content")
    for server_id in range(3):
        flip_bit(max(cluster.get_data_directory(server_id).glob("replicas/0/rows/*/MANIFEST-*")))
    verify_content_until(cluster, lambda: cluster.run_json("events")["events"]["replication.snapshot_installed"] >= 3)
    cluster.wait_until_healthy()
    restart_servers(cluster, 3)
    assert cluster.run("get", "/file", "-").stdout == "content"


def test_single_server_with_a_damaged_manifest_copies_its_rows_to_new_servers(tmp_path):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"], create_options=("--shards-per-server", 1))
        cluster.run("put", "-", "/file", input="content")
        # After a checkpoint and a restart, the log no longer begins at index 1, so a new member needs a snapshot.
        wait_until(lambda: cluster.run_json("events")["events"]["replication.checkpoint_written"] >= 2)
        restart_servers(cluster, 1)
        flip_bit(max(cluster.get_data_directory(0).glob("replicas/0/rows/*/MANIFEST-*")))
        verify_content_until(cluster, lambda: "REPLICA_BLOCKED" in cluster.get_problem_codes())
        for server_id in (1, 2):
            cluster.mount_disk(server_id)
            cluster.start_server(server_id)
        cluster.run("cluster", "join", *cluster.addresses[1:])
        cluster.run("rebalance", "wait", "--timeout", 90)
        cluster.wait_until_healthy()
        restart_servers(cluster, 3)
        assert cluster.run("get", "/file", "-").stdout == "content"


def test_fsck_has_a_damaged_generation_number_rewritten(start_cluster):
    cluster = start_cluster(1, 0, 1)
    path = cluster.get_data_directory(0) / "replicas/0/rows/current"
    content = path.read_bytes()
    flip_bit(path)
    assert count_damaged_copies(cluster) == 0
    assert path.read_bytes() == content


@pytest.mark.parametrize("byte_count", [0, 4096])
def test_single_server_does_not_start_with_a_truncated_log_segment(start_cluster, byte_count):
    cluster = start_cluster(1, 0, 1)
    # The flushed rows of both groups must show that there is no peer.
    wait_until(lambda: cluster.run_json("events")["events"]["replication.checkpoint_written"] >= 2)
    content = os.urandom(9000)
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/file", content)
    cluster.kill_server(0)
    segments = {path: path.read_bytes() for path in cluster.get_data_directory(0).glob("log/*.segment")}
    for path in segments:
        os.truncate(path, byte_count)
    process = cluster.start_server(0)
    wait_until(lambda: process.poll() is not None, timeout=30)
    assert "is truncated" in (cluster.directory / "log/server-0.log").read_text()
    for path, segment in segments.items():
        path.write_bytes(segment)
    cluster.start_server(0)
    with hlfs.Client(cluster.client_config, timeout=60) as client:
        assert client.read_bytes("/file") == content
