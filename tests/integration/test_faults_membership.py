"""Servers leave, restart and are lost permanently, under fault_support's load."""
import signal

from fault_support import iterate_rounds, run_checked_load
from local_cluster import kill_process, wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse


def test_16_servers_shrink_to_12_and_restart_one_by_one(start_cluster, tmp_path):
    cluster = start_cluster(16, 2)
    with run_checked_load(cluster, tmp_path) as load:
        removed_ids = [0, 5, 10, 15]
        load.start_rebalance(lambda: cluster.run("server", "remove", *removed_ids))
        cluster.wait_for_rebalance()
        for server_id in removed_ids:
            cluster.kill_server(server_id)
        server_ids = [server["id"] for server in cluster.run_json("status")["servers"]]
        assert len(server_ids) == 12
        for _ in iterate_rounds():
            for server_id in server_ids:
                kill_process(cluster.get_server_pid(server_id), signal.SIGTERM)
                cluster.start_server(server_id)
                cluster.wait_until_healthy()


def test_sigterm_transfers_the_leadership(start_cluster):
    cluster = start_cluster(3)
    cluster.wait_until_healthy()
    kill_process(cluster.get_server_pid(0), signal.SIGTERM)
    last_event = (cluster.directory / "log/server-0.log").read_text().rpartition("shard 0: ")[2]
    assert last_event.startswith("no longer the leader")


def test_server_that_dies_during_a_rebalance_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        cluster.kill_server(4)
        cluster.run("cluster", "set", "--replacement-timeout", 3)
        load.wait_until(lambda: "SERVER_FAILED" in cluster.get_problem_codes())
        cluster.run("cluster", "set", "--replacement-timeout", 300)
        cluster.wait_for_rebalance()
        # Every shard has three replicas again, so it survives the next failure.
        cluster.kill_server(5)
        load.wait_for_progress()
        cluster.start_server(5)
        cluster.run("server", "remove", 4)
        cluster.wait_until_healthy()


def test_handoff_of_many_names_with_one_hash_stops_no_server(start_cluster, tmp_path):
    """rsync's temporary names of one file share a hash, and so must move in one transaction."""
    cluster = start_cluster(4)
    names = [f".{'x' * 240}.a{index:05}" for index in range(20_000)]
    (tmp_path / "names").mkdir()
    for name in names:
        (tmp_path / "names" / name).touch()
    cluster.run("put", "-r", tmp_path / "names", "/names")
    cluster.run("server", "remove", cluster.run_json("info", f"/names/{names[0]}")["hashed_server"])
    wait_until(lambda: "share a hash" in str(cluster.run_json("rebalance", "status")["blocked_reasons"]))
    cluster.run("rm", *(f"/names/{name}" for name in names[19_500:]))  # The rest is just below the limit.
    cluster.wait_for_rebalance()
    assert cluster.run_json("fsck", "--timeout", 120)["file_count"] == 19_500
