"""Servers run out of inodes, of file descriptors, and of space for a rebuild."""
import errno
import itertools
import json
import os
import subprocess

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()

BLOB_CONTENT = os.urandom(17 << 10)


def test_cluster_without_inodes_refuses_writes_but_restarts_reads_and_deletes(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        processes = cluster.create_cluster(["size=256m,nr_inodes=2000"] * 3)
        with hlfs.Client(cluster.client_config) as client:
            client.mkdir("/data")
            paths = []
            with pytest.raises(OSError) as raised:
                for index in itertools.count():
                    client.write_bytes(f"/data/{index}", BLOB_CONTENT)
                    paths.append(f"/data/{index}")
        assert raised.value.errno == errno.ENOSPC and len(paths) > 500
        assert "INODES_EXHAUSTED" in cluster.get_problem_codes()
        for server_id, process in enumerate(processes):
            assert process.poll() is None
            cluster.kill_server(server_id)
            cluster.start_server(server_id)
        cluster.wait_until_healthy()
        with hlfs.Client(cluster.client_config) as client:
            assert all(client.read_bytes(path) == BLOB_CONTENT for path in paths)
            client.rmtree("/data")
            wait_until(lambda: cluster.run_json("status")["problems"] == [])
            client.write_bytes("/new", BLOB_CONTENT)
        cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)


# The replicas of eight shards alone take about 200 descriptors.
@pytest.mark.parametrize("shard_count, descriptor_limit", [(1, 256), (8, 512)])
def test_more_clients_than_descriptors_are_served(tmp_path, shard_count, descriptor_limit):
    with SeparateServers(tmp_path, 3) as cluster:
        processes = cluster.create_cluster(["size=256m"] * 3, "prlimit", f"--nofile={descriptor_limit}",
                                           create_options=("--shards-per-server", shard_count))
        try:
            result = cluster.run("bench", "--workload", "create", "--file-size", "20K", "--operations", 1500, "--json",
                                 "--threads", 2, "--clients-per-thread", 200, "--workers", 400, "--seconds", 200,
                                 check=False)
        except subprocess.TimeoutExpired as error:
            result = error
        else:
            assert result.stdout or "errors and 0 wrong answers" in result.stderr, result.stderr
        for server_id, process in enumerate(processes):
            assert process.poll() is None and "Too many open files" not in cluster.read_log(server_id)
        with expect_failure("listing-starves-without-descriptors", is_intermittent=True):
            assert result.stdout, result.stderr
        report = json.loads(result.stdout)
        assert report["wrong_answer_count"] == 0
        assert [example for example in report["examples"]
                if not example.startswith("final:list:") and "the request in time" not in example] == []
        assert "DESCRIPTORS_EXHAUSTED" in cluster.get_problem_codes()
        with expect_failure("listing-starves-without-descriptors", is_intermittent=True):
            assert result.returncode == report["error_count"] == 0, report["examples"]


def create_files(cluster, directory, file_count):
    """A benchmark also succeeds if its time ends first, so further ones create the remaining files."""
    prefix = directory
    while file_count > 0:
        result = cluster.run("bench", "--workload", "create", "--file-size", "60K", "--operations", file_count,
                             "--workers", 16, "--seconds", 200, "--no-verify", "--prefix", prefix, "--json")
        file_count -= json.loads(result.stdout)["operation_count"]
        prefix = f"{directory}/remaining-{file_count}"


# With eight shards, eleven survivors would have space for the smaller replicas.
@pytest.mark.parametrize("shard_count, server_count, file_count", [(1, 12, 6500), (8, 4, 2300)])
def test_rebuild_on_nearly_full_servers_waits_for_space_and_fails_no_write(tmp_path, shard_count, server_count,
                                                                           file_count):
    with SeparateServers(tmp_path, server_count) as cluster:
        cluster.create_cluster(["size=160m"] * server_count, create_options=("--shards-per-server", shard_count))
        with hlfs.Client(cluster.client_config) as client:
            create_files(cluster, "/data", file_count)
            cluster.run("rebalance", "pause")
            cluster.run("cluster", "set", "--replacement-timeout", 1)
            cluster.kill_server(server_count // 2 - 1)
            wait_until(lambda: "REBUILD_BLOCKED" in cluster.get_problem_codes())
            for index in range(25 * server_count):
                client.write_bytes(f"/{index}", BLOB_CONTENT)
            assert "DISK_FULL" not in cluster.get_problem_codes()
            client.rmtree("/data")
            cluster.run("rebalance", "resume")
            cluster.wait_for_rebalance()
            assert "REBUILD_BLOCKED" not in cluster.get_problem_codes()
