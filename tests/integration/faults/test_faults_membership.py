"""Servers leave, restart and are lost permanently, under fault_support's load."""
import concurrent.futures
import signal
import threading
import time

import pytest

from fault_support import iterate_rounds, run_checked_load
from local_cluster import kill_process, pause_processes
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


@pytest.mark.usefixtures("narrow_directories")
def test_narrow_directories_widen_during_faults_while_33_servers_grow_to_36(start_cluster, tmp_path):
    def fill_directories():
        """Returns the paths of the filled directories."""
        paths = []
        while not is_stopping.is_set():
            prefix = f"/filled-{len(paths)}"
            report = cluster.run_json("bench", "--workload", "large-directory", "--operations", 300, "--workers", 4,
                                      "--threads", 1, "--seconds", 200, "--timeout", 200, "--prefix", prefix)
            assert report["wrong_answer_count"] == 0 and report["error_count"] == 0, report["examples"]
            paths.append(f"{prefix}/shared")
        return paths

    def count_layout_servers(path):
        return len({bucket_range["server"] for bucket_range in cluster.run_json("layout", path)["ranges"]})

    cluster = start_cluster(33, 2)
    is_stopping = threading.Event()
    with run_checked_load(cluster, tmp_path) as load, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.run("rebalance", "limit", 0.03)  # Keeps the moves in progress during the faults.
        cluster.add_servers(3)
        filling = executor.submit(fill_directories)
        try:
            for _ in iterate_rounds():
                for server_id in (33, 0):
                    cluster.kill_server(server_id)
                    load.wait_for_progress()
                    cluster.start_server(server_id)
                    cluster.wait_until_healthy()
                with pause_processes(*map(cluster.get_server_pid, (1, 34))):
                    time.sleep(3)  # Longer than the leases of a leader and of a directory.
                load.wait_for_progress()
        finally:
            is_stopping.set()
        filled_paths = filling.result()
        cluster.run("rebalance", "limit", 0)
        # The layouts are durable, whereas a killed server loses its event counters.
        assert count_layout_servers("/filled-0") == 1
        assert min(map(count_layout_servers, filled_paths)) >= 33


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


def test_growth_and_rebuilds_finish_after_two_servers_die_together(start_cluster, tmp_path):
    cluster = start_cluster(7, 2)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(3))
        lost_ids = cluster.run_json("status")["shards"][0]["blob_holders"][:2]
        with pause_processes(*map(cluster.get_server_pid, lost_ids)):
            for server_id in lost_ids:
                cluster.kill_server(server_id)
        load.wait_for_progress()
        cluster.run("server", "remove", *lost_ids)
        cluster.wait_for_rebalance()
        cluster.wait_until_healthy()
        for shard in cluster.run_json("status")["shards"]:
            assert len(set(shard["voters"]) - set(lost_ids)) == 5


def test_handoff_of_many_names_with_one_hash_stops_no_server(start_cluster, tmp_path):
    """rsync's temporary names of one file share a hash, and so must move in one transaction."""
    cluster = start_cluster(4)
    name_limit = 16_384
    names = [f".{'x' * 244}.a{index:05}" for index in range(name_limit + 1)]
    (tmp_path / "names").mkdir()
    for name in names[:-1]:
        (tmp_path / "names" / name).touch()
    cluster.run("put", "-r", tmp_path / "names", "/names")
    refusal = cluster.run("put", tmp_path / "names" / names[0], f"/names/{names[-1]}", check=False)
    assert refusal.returncode == 1 and "share a bucket" in refusal.stderr
    server_id = cluster.run_json("info", f"/names/{names[0]}")["hashed_server"]
    cluster.run("server", "remove", server_id)
    cluster.wait_for_rebalance()
    assert cluster.run_json("info", f"/names/{names[0]}")["hashed_server"] != server_id
    assert cluster.run_json("fsck", "--timeout", 120)["file_count"] == name_limit
