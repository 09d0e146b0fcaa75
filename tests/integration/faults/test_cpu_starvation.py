"""Servers get no processor for longer than the election timeout, as on a saturated machine."""
import concurrent.futures
import random
import time

import pytest

from fault_support import count_events
from local_cluster import pause_processes, wait_until

STALL_SECONDS = 1.5


def stall_servers(cluster, server_ids):
    with pause_processes(*map(cluster.get_server_pid, server_ids)):
        time.sleep(STALL_SECONDS)


def test_elections_end_after_a_join_of_starved_servers(start_cluster, tmp_path):
    def have_elections_ended():
        election_count = count_events(cluster, "raft.election_started")
        time.sleep(3)
        return count_events(cluster, "raft.election_started") == election_count

    cluster = start_cluster(6)
    generator = random.Random(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        bench = executor.submit(cluster.run_json, "bench", "--workers", 128, "--threads", 1, "--seconds", 86400,
                                "--file-size", 64, "--preload", 2000, "--preload-size", 64, "--timeout", 300,
                                "--ready-file", tmp_path / "ready", "--stop-file", tmp_path / "stop")
        try:
            wait_until(lambda: bench.done() or (tmp_path / "ready").exists())
            cluster.add_servers(2)
            for _ in range(5):
                stall_servers(cluster, generator.sample(range(8), 3))
            wait_until(have_elections_ended)
            assert not bench.done()
        finally:
            (tmp_path / "stop").touch()
    assert count_events(cluster, "raft.leader_timed_out") > 0
    assert bench.result()["error_count"] == bench.result()["wrong_answer_count"] == 0
    cluster.wait_for_rebalance()
    cluster.run("fsck", "--timeout", 120)


@pytest.mark.exclusive_processors
def test_stall_of_all_servers_deposes_no_leader(start_cluster):
    cluster = start_cluster(3)
    cluster.wait_until_healthy()
    initial_count = count_events(cluster, "raft.leader_elected")
    with pause_processes(cluster.get_server_pid(0)):
        stall_servers(cluster, [1, 2])
        time.sleep(0.3)  # The others run without server 0 for only a third of the election timeout.
    cluster.run("mkdir", *(f"/{index}" for index in range(20)))
    cluster.wait_until_healthy()
    election_count = count_events(cluster, "raft.leader_elected") - initial_count
    assert election_count == 0
