"""Clients write while the cluster grows or is checked."""
import os
import subprocess

import pytest

from availability_support import RUN_DIRECTORIES, list_failed_paths, start_servers_in_domains
from known_issues import expect_failure
from local_cluster import wait_until
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only


def write_run(client, directory):
    client.makedirs(directory, exist_ok=True)
    client.write_bytes(f"{directory}/result", os.urandom(1 << 20))


def fill_and_grow_cluster(cluster):
    cluster.create_cluster(["size=160m"] * 3, create_options=["--shards-per-server", 1])
    cluster.run("mkdir", *(f"/empty{index}" for index in range(24)))
    assert list_failed_paths(cluster, [f"/old{index}" for index in range(160)], write_run, 10) != []
    cluster.run("rebalance", "limit", 0.03)  # The rebalance of a large archive lasts for hours.
    cluster.run("cluster", "join", *start_servers_in_domains(cluster, {index: index for index in range(3, 6)}))


def test_new_directories_use_the_space_of_servers_that_join_a_full_cluster(tmp_path, narrow_directories):
    with SeparateServers(tmp_path, 6) as cluster:
        fill_and_grow_cluster(cluster)
        assert list_failed_paths(cluster, RUN_DIRECTORIES[:48], write_run, 10) == []


def test_existing_directories_use_the_space_of_servers_that_join_a_full_cluster(tmp_path, narrow_directories):
    with SeparateServers(tmp_path, 6) as cluster:
        fill_and_grow_cluster(cluster)
        with expect_failure("full-cluster-refuses-writes-during-growth", is_intermittent=True):
            assert list_failed_paths(cluster, [f"/empty{index}" for index in range(24)], write_run, 10) == []


def test_fsck_finishes_beside_writes(start_cluster):
    cluster = start_cluster(3)
    with subprocess.Popen([*cluster.get_command_prefix(), "bench", "--seconds", "600", "--rate", "3000",
                           "--threads", "1", "--large-share", "0"]) as bench_process:
        try:
            with expect_failure("fsck-fails-beside-writes", is_intermittent=True):
                wait_until(lambda: sum(server["file_count"] for server in cluster.run_json("status")["servers"]) > 100)
                for _ in range(8):
                    assert "not quiet" not in cluster.run("fsck", "--timeout", 1, check=False).stderr
        finally:
            bench_process.kill()
