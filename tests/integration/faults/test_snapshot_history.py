"""Each snapshot that is taken under load, during a growth and around a fault equals the state at one instant."""
import itertools
import subprocess

import pytest

from local_cluster import HISTORY_TOOL
from test_history import Load, empty_disk, kill_all_servers, remove_server


@pytest.mark.parametrize("inject_fault", [kill_all_servers, empty_disk, remove_server])
def test_snapshots_are_linearizable(start_cluster, tmp_path, inject_fault):
    cluster = start_cluster(4)
    load = Load(cluster, tmp_path)
    names = []
    indexes = itertools.count()

    def create_snapshot():
        names.append(f"snapshot{next(indexes)}")
        cluster.run("snapshot", "create", names[-1])

    try:
        for _ in range(3):
            load.start_recorder()
        load.wait_for_progress()
        create_snapshot()
        cluster.run("rebalance", "pause")
        cluster.add_servers(2)
        cluster.wait_until_healthy()
        cluster.run("rebalance", "resume")
        for _ in range(3):
            create_snapshot()
        inject_fault(cluster, load)
        cluster.start()
        load.wait_for_progress()
        cluster.run("snapshot", "delete", names.pop(1))
        create_snapshot()
        cluster.wait_for_rebalance()
        assert all(process.poll() is None for process in load.processes)
    finally:
        load.kill_recorders()

    cluster.wait_until_healthy()
    subprocess.run([*load.get_record_command("final"), "--read-tree"], check=True, timeout=300)
    for name in names:
        subprocess.run([*load.get_record_command(name), "--snapshot", name], check=True, timeout=300)
    subprocess.run([HISTORY_TOOL, "check", *tmp_path.glob("*.history")], check=True, timeout=300)
    cluster.check_file_system("--verify-content")
