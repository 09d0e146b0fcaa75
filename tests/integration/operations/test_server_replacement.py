"""The replacement, the return and the forced recovery of a server that stays down."""
import shutil
import time

from local_cluster import wait_until


def test_dead_server_is_replaced_although_another_one_restarts(start_cluster):
    cluster = start_cluster(6, 0, 1)
    cluster.run("cluster", "set", "--replacement-timeout", 12)
    cluster.kill_server(5)
    for _ in range(8):
        time.sleep(6)
        if cluster.run_json("status")["servers"][5]["state"] == "failed":
            break
        cluster.kill_server(4)  # With two of six servers down, replacements are suspended.
        time.sleep(2)
        cluster.start_server(4)
    assert cluster.run_json("status")["servers"][5]["state"] == "failed"


def test_rebalance_wait_covers_the_return_of_a_failed_server(start_cluster):
    cluster = start_cluster(4, 0, 1)
    cluster.run("cluster", "set", "--replacement-timeout", 3)
    for start_delay in (0, 0.25, 0.5, 0.75):  # Varies the offset from the map leader's poll.
        cluster.kill_server(3)
        wait_until(lambda: "SERVER_FAILED" in cluster.get_problem_codes())
        cluster.wait_for_rebalance()
        time.sleep(start_delay)
        cluster.start_server(3)
        time.sleep(0.3)
        wait_until(lambda: not cluster.run_json("events")["unanswered_servers"])
        cluster.wait_for_rebalance()
        assert "SERVER_FAILED" not in cluster.get_problem_codes()
        epoch = cluster.run_json("rebalance", "status")["epoch"]
        cluster.wait_until_healthy()
        assert cluster.run_json("rebalance", "status")["epoch"] == epoch


def test_recovery_without_the_excluded_server_unblocks_its_shards(start_cluster):
    cluster = start_cluster(3, 0, 1)
    cluster.kill_server(2)
    wait_until(lambda: cluster.run_json("status")["servers"][2]["excluded_replica_count"] == 4)
    cluster.run("mkdir", "/directory")
    cluster.kill_server(0)
    cluster.kill_server(1)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.start_server(0)
    cluster.start_server(1)
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.run("status", "--json", check=False).stdout)
    cluster.run("cluster", "recover", 2, "--accept-data-loss")
    assert cluster.run("ls", "/").stdout.split() == ["directory"]


def test_dead_server_is_replaced_although_the_map_leader_restarts(start_cluster):
    cluster = start_cluster(7, 0, 1)
    cluster.run("cluster", "set", "--replacement-timeout", 10)
    cluster.kill_server(6)
    for _ in range(12):
        time.sleep(7)  # No leader observes a whole timeout.
        if cluster.run_json("status")["servers"][6]["state"] == "failed":
            break
        cluster.kill_server(0)
        cluster.start_server(0)
    assert cluster.run_json("status")["servers"][6]["state"] == "failed"
