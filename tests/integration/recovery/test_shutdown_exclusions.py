"""All servers of a cluster with five voters are stopped one after the other, and not all of them start again."""
import time

import pytest

from availability_support import RUN_DIRECTORIES, create_cluster_in_domains, limit_loopback_rate, list_failed_paths
from availability_support import terminate_server, wait_until_runs_accept_changes, write_runs
from known_issues import expect_failure
from local_cluster import wait_until
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only


def stop_five_servers_slowly(cluster):
    """Servers 0 and 1 are the last."""
    for server_id, interval_seconds in [(4, 0), (3, 8), (2, 2), (1, 0), (0, 0)]:
        terminate_server(cluster, server_id)
        time.sleep(interval_seconds)


def check_start_without_server_0(cluster):
    for server_id in range(1, len(cluster.addresses)):
        cluster.start_server(server_id)
    wait_until_runs_accept_changes(cluster, 8)


def test_four_of_five_servers_serve_after_a_slow_shutdown(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5)
        write_runs(cluster, 0)
        stop_five_servers_slowly(cluster)
        check_start_without_server_0(cluster)


def test_recovery_without_the_last_two_servers_of_a_slow_shutdown(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5)
        write_runs(cluster, 0)
        stop_five_servers_slowly(cluster)
        for server_id in (2, 3, 4):
            cluster.start_server(server_id)
        wait_until(cluster.get_problem_codes)
        result = cluster.run("cluster", "recover", 0, 1, "--accept-data-loss", check=False)
        assert result.returncode == 0, result.stderr
        wait_until_runs_accept_changes(cluster, 30)


def test_six_of_seven_servers_serve_after_a_shutdown_during_a_replica_move(tmp_path):
    with SeparateServers(tmp_path, 7) as cluster:
        create_cluster_in_domains(cluster, 7, 7, shards_per_server=4)
        write_runs(cluster, 512 << 10)
        with limit_loopback_rate("20mbit"):
            cluster.run("server", "remove", 6)
            time.sleep(2)
            for server_id in reversed(range(7)):
                terminate_server(cluster, server_id)
                time.sleep(0.3)
        check_start_without_server_0(cluster)


def test_four_of_five_servers_serve_after_a_shutdown_that_exceeds_the_replacement_timeout(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5)
        write_runs(cluster, 0)
        cluster.run("cluster", "set", "--replacement-timeout", 1)
        terminate_server(cluster, 4)
        wait_until(lambda: "SERVER_FAILED" in cluster.get_problem_codes())
        cluster.wait_for_rebalance()
        for server_id in (3, 2, 1, 0):
            terminate_server(cluster, server_id)
        for server_id in range(1, 5):
            cluster.start_server(server_id)
        failed_paths = list_failed_paths(cluster, RUN_DIRECTORIES, lambda client, path: client.mkdir(f"{path}/new"), 8)
        with expect_failure("shutdown-after-replacement-blocks", is_intermittent=True):
            assert failed_paths == []
