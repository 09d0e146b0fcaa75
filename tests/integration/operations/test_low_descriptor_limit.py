"""A limit of open files that is too low for a server's replicas is refused before they open."""
import shutil

import pytest

from separate_servers import SeparateServers
from test_damaged_state import read_log


@pytest.mark.parametrize("limit", [64, 511])
def test_member_refuses_to_start_and_loses_nothing(start_cluster, limit):
    cluster = start_cluster(1, 0, 8)
    cluster.run("mkdir", "/directory")
    cluster.kill_server(0)
    assert cluster.start_server(0, "prlimit", f"--nofile={limit}").wait(30) == 1
    assert f"limit of open files is {limit}, but it needs at least 512" in read_log(cluster, 0)
    cluster.start_server(0, "prlimit", "--nofile=512")
    cluster.wait_until_healthy()
    assert "directory" in cluster.run("ls", "/").stdout


def test_member_of_groups_with_five_voters_needs_a_higher_limit(start_cluster):
    cluster = start_cluster(5, 0, 8)
    cluster.kill_server(0)
    assert cluster.start_server(0, "prlimit", "--nofile=831").wait(30) == 1
    assert "limit of open files is 831, but it needs at least 832" in read_log(cluster, 0)
    cluster.start_server(0, "prlimit", "--nofile=832")
    cluster.wait_until_healthy()


def test_creation_is_refused_until_the_shards_fit(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.start_server(0, "prlimit", "--nofile=256")
        result = cluster.run("cluster", "create", cluster.addresses[0], "--shards-per-server", 8, check=False)
        assert result.returncode == 1 and "needs at least 512" in result.stderr
        cluster.run("cluster", "create", cluster.addresses[0], "--shards-per-server", 4)
        cluster.wait_until_healthy()


def test_shard_count_that_would_prevent_a_restart_is_refused(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, "prlimit", "--nofile=256", create_options=("--shards-per-server", 1))
        result = cluster.run("cluster", "set", "--shards-per-server", 5, check=False)
        assert result.returncode == 1 and "needs at least 320" in result.stderr
        cluster.run("cluster", "set", "--shards-per-server", 4)
        cluster.wait_until_healthy()
        cluster.kill_server(0)
        cluster.start_server(0, "prlimit", "--nofile=256")
        cluster.wait_until_healthy()


def test_empty_server_refuses_to_become_a_member(start_cluster):
    cluster = start_cluster(3, 0, 8)
    cluster.kill_server(2)
    shutil.rmtree(cluster.get_data_directory(2))
    assert cluster.start_server(2, "prlimit", "--nofile=256").wait(60) == 1
    assert "needs at least 512" in read_log(cluster, 2)
