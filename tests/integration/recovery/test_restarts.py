"""Restarts beside a server that is down, planned stops, and the disk of a former sole server."""
import shutil
import signal
import subprocess
import time

import pytest

from local_cluster import kill_process, pause_processes, run_hlfs, wait_until


def create_directories(cluster, prefix):
    """Returns the names, which are numerous enough to reach every server."""
    names = {f"{prefix}-{index}" for index in range(20)}
    cluster.run("mkdir", *(f"/{name}" for name in names), timeout=60)
    return names


def list_root(cluster):
    return set(cluster.run("ls", "/", timeout=60).stdout.split())


def get_server(cluster, server_id):
    return next(server for server in cluster.run_json("status")["servers"] if server["id"] == server_id)


def stop_server(cluster, server_id):
    kill_process(cluster.get_server_pid(server_id), signal.SIGTERM)


def restart_survivors(cluster, names):
    """Kills and starts servers 1 and 2 in turn, the second with an empty disk."""
    for server_id in (1, 2):
        cluster.kill_server(server_id)
        if server_id == 2:
            for path in cluster.get_data_directory(server_id).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_server(server_id)
        names |= create_directories(cluster, f"after-{server_id}")
        cluster.run("rebalance", "limit", server_id)  # Needs the map group.
    assert list_root(cluster) == names


@pytest.mark.parametrize("fault", ["stop", "kill", "pause"])
def test_servers_restart_while_another_is_down(start_cluster, fault):
    cluster = start_cluster(3)
    names = create_directories(cluster, "before")
    if fault == "pause":
        with pause_processes(cluster.get_server_pid(0)):
            time.sleep(10)
            restart_survivors(cluster, names)
    else:
        group_count = 3 * len(get_server(cluster, 0)["shards"]) + 1
        kill_process(cluster.get_server_pid(0), signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        if fault == "kill":
            wait_until(lambda: get_server(cluster, 0)["excluded_replica_count"] == group_count, timeout=10)
        restart_survivors(cluster, names)
        wait_until(lambda: "REPLICA_EXCLUDED" in cluster.get_problem_codes())
        cluster.start_server(0)
    cluster.wait_until_healthy()
    assert get_server(cluster, 0)["excluded_replica_count"] == 0
    cluster.run("fsck")


def test_recover_continues_with_one_voter_and_the_excluded_member(start_cluster):
    cluster = start_cluster(3)
    stop_server(cluster, 2)
    names = create_directories(cluster, "excluded")
    cluster.kill_server(0)
    cluster.start_server(2)
    wait_until(lambda: "SHARD_BLOCKED" in cluster.get_problem_codes())
    cluster.run("cluster", "recover", 0, "--accept-data-loss")
    names |= create_directories(cluster, "recovered")
    assert list_root(cluster) == names


def test_ok_to_stop_refuses_the_loss_of_a_majority(start_cluster):
    cluster = start_cluster(3)
    assert "can stop" in cluster.run("server", "ok-to-stop", 2).stdout
    assert "there is no server 3" in cluster.run("server", "ok-to-stop", 3, check=False).stderr
    result = cluster.run("server", "ok-to-stop", 1, 2, check=False)
    assert result.returncode == 1 and "the map group would have 1 of its 3 voters" in result.stderr
    stop_server(cluster, 2)
    result = cluster.run("server", "ok-to-stop", 1, check=False)
    assert result.returncode == 1 and "shard 0 would have 1 of its 2 voters" in result.stderr
    cluster.start_server(2)
    wait_until(lambda: cluster.run("server", "ok-to-stop", 1, check=False).returncode == 0)


def test_server_in_maintenance_is_not_replaced(start_cluster):
    cluster = start_cluster(4)
    cluster.run("server", "maintenance", "start", 3)
    cluster.run("cluster", "set", "--replacement-timeout", 2)
    stop_server(cluster, 3)
    time.sleep(6)
    server = get_server(cluster, 3)
    assert (server["state"], server["in_maintenance"]) == ("down", True)
    assert "SERVER_IN_MAINTENANCE: server 3" in cluster.run("status").stdout
    cluster.run("server", "maintenance", "end", 3)
    wait_until(lambda: get_server(cluster, 3)["state"] == "failed")
    assert "replacement has begun" in cluster.run("server", "maintenance", "start", 3, check=False).stderr


def test_disk_from_the_time_of_one_server_does_not_serve_alone(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.stop()
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "backup")
    cluster.start()
    cluster.add_servers(2)
    cluster.wait_for_rebalance()
    names = create_directories(cluster, "grown")
    for is_witness_recreated in (False, True):
        cluster.stop()
        if is_witness_recreated:  # As in a cluster that grew before the witness existed.
            [witness_file] = cluster.directory.glob("*.witness")
            witness_file.unlink()
            cluster.start()
            cluster.stop()
        shutil.rmtree(cluster.get_data_directory(0))
        shutil.copytree(tmp_path / "backup", cluster.get_data_directory(0))
        cluster.start_server(0)
        wait_until(cluster.get_problem_codes)
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.run("ls", "/", timeout=4)
        cluster.start()
        cluster.wait_until_healthy()
        assert list_root(cluster) == names


def test_sole_server_without_a_writable_witness_refuses_to_grow(start_cluster, tmp_path):
    cluster = start_cluster(1)
    stop_server(cluster, 0)
    cluster.start_server(0, "sh", "-c", 'exec "$@" --witness-directory "$0"', str(tmp_path / "missing"))
    try:
        cluster.run("cluster", "restore")  # Without its witness files, the data directory counts as restored.
        cluster.wait_until_healthy()
        result = run_hlfs("cluster", "add", cluster.directory, "--servers", 2, check=False)
        assert result.returncode == 1 and "--witness-directory" in result.stderr
        assert len(cluster.run_json("status")["servers"]) == 1
    finally:
        stop_server(cluster, 0)
    cluster.start()
    assert len(cluster.run_json("status")["servers"]) == 3
