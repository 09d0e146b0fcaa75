"""The space that snapshots occupy."""
import contextlib
import errno
import os
import shutil
import subprocess
import time

import pytest

from availability_support import list_failed_paths
from known_issues import expect_failure
from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import list_blobs, put_files

hlfs = import_hlfs()
pytestmark = pytest.mark.native_only

BLOCK_BYTES = 4 << 20


def get_snapshot_bytes(cluster):
    return cluster.run_json("status")["snapshot_bytes"]


def write_files(cluster, directory, file_count, file_bytes):
    """Returns the paths whose write has failed."""
    return list_failed_paths(cluster, [f"{directory}/{index}" for index in range(file_count)],
                             lambda client, path: client.write_bytes(path, os.urandom(file_bytes)), timeout=10)


def test_full_disk_survives_the_deletion_of_small_files_of_a_snapshot(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        process, = cluster.create_cluster(["size=320m"], create_options=["--shards-per-server", 1])
        cluster.run("mkdir", "/small", *(f"/large{index}" for index in range(6)))
        write_files(cluster, "/small", 10_000, 16_000)
        for index in range(6):  # Flushes return space meanwhile.
            write_files(cluster, f"/large{index}", 150, 1 << 20)
            time.sleep(1)
        cluster.run("snapshot", "create", "daily")
        assert list_failed_paths(cluster, ["/small"], lambda client, path: client.rmtree(path), timeout=10) == []
        # The rows are reclaimed 10 s after the unlink. A correct server may postpone that.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(20)
        assert process.returncode is None, cluster.read_log(0).splitlines()[-1]
        status = cluster.run_json("status")
        assert status["serving"], status["problems"]
        cluster.run("snapshot", "delete", "daily")
        wait_until(lambda: shutil.disk_usage(cluster.get_data_directory(0)).free > 64 << 20, 20, "free space")


def test_file_of_a_snapshot_can_be_deleted_at_the_end_of_the_reserve(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.create_cluster(["size=320m"], create_options=["--shards-per-server", 1])
        cluster.run("mkdir", "/large")
        assert write_files(cluster, "", 1, 100) == []
        cluster.run("snapshot", "create", "daily")
        data_directory = cluster.get_data_directory(0)
        with open(data_directory / "foreign", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_directory).free - (6 << 20))
        wait_until(lambda: write_files(cluster, "/large", 1, 1 << 20), description="ENOSPC")
        with hlfs.Client(cluster.client_config) as client, \
                expect_failure("deletion-under-snapshot-exhausts-reserve", errno.ENOSPC):
            client.unlink("/0")


def test_snapshot_keeps_no_file_that_was_deleted_before_it(start_cluster, tmp_path):
    cluster = start_cluster(1, 0, 1)
    put_files(cluster, tmp_path / "old", 10, 1 << 20)
    cluster.run("rm", "-r", "/old")
    cluster.run("snapshot", "create", "monthly")
    wait_until(lambda: get_snapshot_bytes(cluster) >= 1 << 20 or not list_blobs(cluster.get_data_directory(0)))
    assert get_snapshot_bytes(cluster) < 1 << 20


@pytest.mark.wide_only
def test_moved_file_that_grew_after_a_snapshot_is_stored_once(start_cluster):
    cluster = start_cluster(1, 0, 1)
    paths = [f"/{index}.bam" for index in range(6)]
    with hlfs.Client(cluster.client_config) as client:
        for path in paths:
            with client.open(path, "wb") as file:
                for block_index in range(400):
                    file.seek(block_index * BLOCK_BYTES)
                    file.write(os.urandom(20 << 10))
        cluster.run("snapshot", "create", "hourly")
        for path in paths:
            with client.open(path, "ab") as file:
                file.write(b"end")
    with expect_failure("moved-large-file-is-stored-twice", is_intermittent=True):
        cluster.add_servers(1)
        cluster.wait_for_rebalance()
        moved_bytes = cluster.run_json("status")["servers"][1]["data_bytes"]
        wait_until(lambda: "retained" not in cluster.run("fsck", check=False).stdout, poll_seconds=1)
        wait_until(lambda: get_snapshot_bytes(cluster) < moved_bytes // 10, 5, "the release of the former copies")


@pytest.mark.wide_only
def test_plan_counts_the_content_of_snapshots(start_cluster):
    cluster = start_cluster(3, 0, 1)
    file_count, file_bytes = 100, 64 << 10
    cluster.run("mkdir", "/runs")
    assert write_files(cluster, "/runs", file_count, file_bytes) == []
    cluster.run("snapshot", "create", "daily")
    assert write_files(cluster, "/runs", file_count, 0) == []
    with expect_failure("plan-omits-snapshot-content"):
        wait_until(lambda: get_snapshot_bytes(cluster) >= file_count * file_bytes)
        plan = cluster.run_json("rebalance", "plan", "--add", 3)
        assert plan["moving_bytes"] + plan["moving_replica_bytes"] > file_count * file_bytes // 4
