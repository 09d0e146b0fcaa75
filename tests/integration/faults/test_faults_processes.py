"""Servers and mounts are killed and paused while 5% of the files are being moved, under fault_support's load."""
import concurrent.futures
import fcntl
import os
import pathlib
import time

import pytest

from fault_support import count_events, iterate_rounds, run_checked_load
from local_cluster import kill_process, pause_processes, wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse


def kill_source_and_destination(cluster, load):
    for server_id in (4, 0):
        cluster.kill_server(server_id)
        load.wait_for_progress()
        cluster.start()
        cluster.wait_until_healthy()


def kill_all_servers(cluster, load):
    with pause_processes(*map(cluster.get_server_pid, range(6))):
        for server_id in range(6):
            cluster.kill_server(server_id)
    cluster.start()


def pause_servers(cluster, load):
    for server_ids in ([5], [0, 1]):
        with pause_processes(*map(cluster.get_server_pid, server_ids)):
            time.sleep(3)  # Longer than the leases of a leader and of a directory.
        load.wait_for_progress()


@pytest.mark.parametrize("inject_fault", [kill_source_and_destination, kill_all_servers, pause_servers])
def test_server_fault_causes_no_error(start_cluster, tmp_path, inject_fault):
    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            inject_fault(cluster, load)


def test_servers_with_parallel_shards_survive_pauses_and_a_kill(start_cluster, tmp_path):
    cluster = start_cluster(3, 0)

    def restart_with_threads(server_id):
        cluster.server_options[server_id] = ["--protocol-threads", "4"]
        cluster.kill_server(server_id)
        cluster.start_server(server_id)
        cluster.wait_until_healthy()

    def run_parallel_phase():
        initial_count = count_events(cluster, "runtime.parallel_phase_started")
        with pause_processes(cluster.get_server_pid(0)):
            time.sleep(0.3)  # The workers' requests accumulate in its sockets.
        return bench.done() or count_events(cluster, "runtime.parallel_phase_started") > initial_count

    restart_with_threads(0)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        bench = executor.submit(cluster.run_json, "bench", "--workers", 192, "--threads", 2, "--seconds", 86400,
                                "--file-size", 64, "--keep-runs", 0, "--timeout", 300, "--ready-file",
                                tmp_path / "ready", "--stop-file", tmp_path / "stop")
        try:
            wait_until(lambda: bench.done() or (tmp_path / "ready").exists())
            wait_until(run_parallel_phase)
            restart_with_threads(0)
            wait_until(run_parallel_phase)
        finally:
            (tmp_path / "stop").touch()
    assert bench.result()["error_count"] == bench.result()["wrong_answer_count"] == 0
    cluster.wait_for_rebalance()
    cluster.run("fsck")


def test_server_pause_with_stopped_clocks_causes_no_error(pause_machine, start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            for server_id in (5, 0):
                with pause_machine(cluster.get_server_pid(server_id)):
                    time.sleep(3)  # Longer than the leases of a leader and of a directory.
                load.wait_for_progress()


def test_paused_mount_misses_layout_changes_and_lease_recalls(start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path) as load:
        for round_index in iterate_rounds():
            with pause_processes(cluster.get_mount_pid(1)):
                cluster.add_servers(1)
                cluster.run("server", "remove", round_index)
                time.sleep(12)  # Longer than its file locks and its open files without names last.
                cluster.wait_for_rebalance()
            load.wait_for_progress()


def test_killed_mount_loses_nothing_that_it_acknowledged(start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path, expected_errors=["OutcomeUnknown"]) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            for mount_index in range(2):
                kill_process(cluster.get_mount_pid(mount_index))
                cluster.start()
                load.wait_for_progress()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can abort the connection of a mount")
def test_mount_can_be_killed_while_it_invalidates_a_page_that_is_being_read(start_cluster):
    def is_invalidation_waiting():
        threads = pathlib.Path(f"/proc/{cluster.get_mount_pid(0)}/task").iterdir()
        return any("folio" in (thread / "wchan").read_text() for thread in threads)

    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "file"
    path.write_bytes(bytes(200_000))
    descriptor = os.open(path, os.O_RDWR)
    with concurrent.futures.ThreadPoolExecutor() as executor, pause_processes(cluster.get_server_pid(0)):
        os.posix_fadvise(descriptor, 0, 4096, os.POSIX_FADV_WILLNEED)
        unlock = executor.submit(fcntl.flock, descriptor, fcntl.LOCK_UN)
        wait_until(is_invalidation_waiting)
        kill_process(cluster.get_mount_pid(0))
        assert isinstance(unlock.exception(), OSError)
    with pytest.raises(OSError):
        os.close(descriptor)
