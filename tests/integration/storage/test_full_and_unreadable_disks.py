"""Servers start on disks that are full or have unreadable files, and full followers recover."""
import contextlib
import itertools
import os
import shutil
import subprocess

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs, pause_processes, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()

ROW_CONTENT_BYTES = 16 << 10


def fill_file_system(directory):
    with open(directory / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))
    assert shutil.disk_usage(directory).free == 0


def test_servers_start_and_serve_without_any_free_space(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=128m"] * 3)
        content = os.urandom(50_000)
        with hlfs.Client(cluster.client_config) as client:
            client.write_bytes("/file", content)
        for server_id in range(3):
            cluster.kill_server(server_id)
        for server_id in range(3):
            fill_file_system(cluster.get_data_directory(server_id))
            cluster.start_server(server_id)
        with hlfs.Client(cluster.client_config, timeout=60) as client:
            assert client.listdir("/") == ["file"]
            assert client.read_bytes("/file") == content


@pytest.mark.parametrize("error_name", ["EIO", "ENODATA"])
@pytest.mark.parametrize("pattern", ["log/000001.segment", "cluster_map", "replicas/0/rows/current",
                                     "replicas/0/rows/1/*.sst"])
def test_server_with_an_unreadable_file_is_rebuilt(start_cluster, pattern, error_name):
    cluster = start_cluster(3, 0, 1)
    directory = cluster.get_data_directory(1)
    wait_until(lambda: list(directory.glob(pattern)))
    with hlfs.Client(cluster.client_config) as client:
        # The rebuilt database must not reuse the name of the table file.
        for index in itertools.takewhile(lambda _: "*" in pattern and len(list(directory.glob(pattern))) < 3,
                                         itertools.count()):
            client.write_bytes(f"/{index}", os.urandom(ROW_CONTENT_BYTES))
    cluster.kill_server(1)
    path = sorted(directory.glob(pattern))[:2][-1]
    trace_path = cluster.directory / "trace"
    process = cluster.start_server(1, "strace", "--daemonize", "--follow-forks", f"--output={trace_path}",
                                   "--trace=read,pread64", f"--inject=read,pread64:error={error_name}",
                                   f"--trace-path={path}")
    wait_until(lambda: process.poll() is not None or cluster.run("status", "--wait", 1, check=False).returncode == 0)
    assert process.poll() is None
    assert "INJECTED" in trace_path.read_text()


def overfill_follower_and_delete_files(cluster, file_sizes):
    """Returns the follower's process."""
    cluster.addresses = [f"{address},weight=1" for address in cluster.addresses]
    processes = cluster.create_cluster(["size=1g", "size=150m", "size=1g"], create_options=["--shards-per-server", 1])
    with hlfs.Client(cluster.client_config) as client:
        client.mkdir("/run")
        for index, size in enumerate(file_sizes):
            client.write_bytes(f"/run/{index}", os.urandom(size))
        client.rmtree("/run")
    return processes[1]


def test_full_follower_receives_deletions_that_follow_many_small_files(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        follower = overfill_follower_and_delete_files(cluster, [2 << 20] * 90 + [ROW_CONTENT_BYTES] * 2300)
        status = cluster.run("status", "--wait", 120, check=False)
        assert follower.poll() is None, cluster.read_log(1)[-2000:]
        assert status.returncode == 0, status.stderr


def test_deletions_return_their_space_to_a_server_that_cannot_flush(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.create_cluster(["size=256m"], create_options=["--shards-per-server", 1])
        directory = cluster.get_data_directory(0)
        with hlfs.Client(cluster.client_config) as client:
            for index in range(20):
                client.write_bytes(f"/{index}", os.urandom(2 << 20))
            # The remainder suffices for a running flush, but not for the start of another one.
            with pause_processes(cluster.get_server_pid(0)):
                (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (1 << 19)))
            for index in range(20):
                client.unlink(f"/{index}")
        wait_until(lambda: shutil.disk_usage(directory).free > 30 << 20)
        cluster.wait_until_healthy()


def test_follower_with_no_space_for_a_snapshot_recovers_after_deletions(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        overfill_follower_and_delete_files(cluster, [ROW_CONTENT_BYTES] * 12_000)
        status = cluster.run("status", "--wait", 120, check=False)
        with expect_failure("small-files-exhaust-reserve", is_intermittent=True):
            assert status.returncode == 0, status.stderr


def test_server_allocates_the_holes_of_restored_log_segments(start_cluster):
    cluster = start_cluster(1, 0, 1)
    cluster.stop()
    paths = list(cluster.get_data_directory(0).glob("log/*.segment"))
    for path in paths:
        subprocess.run(["fallocate", "--dig-holes", path], check=True)
    assert any(512 * path.stat().st_blocks < path.stat().st_size for path in paths)
    cluster.start()
    assert all(512 * path.stat().st_blocks >= path.stat().st_size for path in paths)
