"""Records the operations of several client processes while real servers fail, and checks them for linearizability."""
import shutil
import subprocess
import time

import pytest

from local_cluster import HISTORY_TOOL, pause_processes, wait_until

LINES_PER_PHASE = 1000


class Load:
    """Recorder processes that share their directories."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.processes = []

    def get_record_command(self, name):
        return [HISTORY_TOOL, "record", self.directory / f"{name}.history", "--config", self.cluster.client_config]

    def start_recorder(self):
        command = self.get_record_command(len(self.processes))
        self.processes.append(subprocess.Popen([*command, "--seconds", "3600", "--delay-us", "5000"]))

    def kill_recorders(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def count_lines(self):
        return sum(path.read_bytes().count(b"\n") for path in self.directory.glob("*.history"))

    def wait_for_progress(self):
        line_count = self.count_lines() + LINES_PER_PHASE
        wait_until(lambda: self.count_lines() >= line_count)


def kill_one_server(cluster, load):
    cluster.kill_server(0)
    load.wait_for_progress()


def kill_all_servers(cluster, load):
    for server_id in range(6):
        cluster.kill_server(server_id)


def pause_server_and_client(cluster, load):
    with pause_processes(cluster.get_server_pid(1), load.processes[0].pid):
        time.sleep(3)  # Longer than the leases of a leader and of a directory.
        load.wait_for_progress()


def empty_disk(cluster, load):
    cluster.kill_server(2)
    shutil.rmtree(cluster.get_data_directory(2))


def roll_back_disk(cluster, load):
    old_directory = load.directory / "old"
    cluster.kill_server(3)
    shutil.copytree(cluster.get_data_directory(3), old_directory)
    cluster.start()
    cluster.wait_until_healthy()
    load.wait_for_progress()
    cluster.kill_server(3)
    shutil.rmtree(cluster.get_data_directory(3))
    shutil.move(old_directory, cluster.get_data_directory(3))


def remove_server(cluster, load):
    cluster.run("server", "remove", 0)
    cluster.kill_server(1)


@pytest.mark.parametrize("inject_fault", [
    kill_one_server, kill_all_servers, pause_server_and_client, empty_disk, roll_back_disk, remove_server])
def test_history_is_linearizable_with_a_fault_during_a_rebalance(start_cluster, tmp_path, inject_fault):
    cluster = start_cluster(4)
    load = Load(cluster, tmp_path)
    try:
        for _ in range(3):
            load.start_recorder()
        load.wait_for_progress()
        cluster.run("rebalance", "pause")
        cluster.add_servers(2)
        cluster.wait_until_healthy()
        load.wait_for_progress()
        cluster.run("rebalance", "resume")
        inject_fault(cluster, load)
        cluster.start()
        load.wait_for_progress()
        cluster.wait_for_rebalance()
        assert all(process.poll() is None for process in load.processes)
    finally:
        load.kill_recorders()

    cluster.wait_until_healthy()
    subprocess.run([*load.get_record_command("final"), "--read-tree"], check=True, timeout=300)
    subprocess.run([HISTORY_TOOL, "check", *tmp_path.glob("*.history")], check=True, timeout=300)
    cluster.wait_for_rebalance()
    cluster.run("fsck", "--verify-content")
