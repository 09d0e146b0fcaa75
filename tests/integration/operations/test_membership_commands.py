"""Joins, removals and weights beside servers that are down, unreachable or being removed."""
import shutil
import time

import pytest

from local_cluster import wait_until
from separate_servers import SeparateServers


def test_join_during_the_removal_is_refused(machines):
    machines.create_cluster(0, 1, 2, 3)
    machines.write_files("/data", 60)
    machines.run("rebalance", "pause")
    machines.run("server", "remove", 3)
    assert "being removed" in machines.run("cluster", "join", machines.addresses[3], check=False).stderr


def test_join_of_a_member_address_must_match_the_member(machines):
    machines.create_cluster(0, 1, 2)
    machines.run("cluster", "join", machines.addresses[2])
    assert "server set" in machines.run("cluster", "join", f"{machines.addresses[2]},domain=other", check=False).stderr
    machines.launch_machine(3, "--listen", machines.addresses[3], "--advertise", machines.addresses[2])
    assert "which is server 2" in machines.run("cluster", "join", machines.addresses[3], check=False).stderr


def test_creation_beside_a_running_cluster_is_refused(machines):
    machines.create_cluster(0, 1, 2)
    machines.start_machines(3)
    assert "cluster join" in machines.run("cluster", "create", machines.addresses[3], check=False).stderr
    machines.join_machines(3)


@pytest.mark.parametrize("reachable_count", [0, 1])
def test_servers_of_a_failed_join_can_be_removed(machines, reachable_count):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    for index in (3, 4):
        machines.launch_machine(index, "--listen", machines.addresses[index], "--advertise", f"127.0.2.{index}:7460")
    machines.start_machines(*range(5, 5 + reachable_count))
    machines.run("cluster", "join", *machines.addresses[3:5 + reachable_count], "--timeout", 5, check=False)
    assert machines.list_server_ids() == list(range(5 + reachable_count))
    machines.run("server", "remove", 3, 4)
    machines.run("rebalance", "wait", "--timeout", 60)
    machines.wait_until_healthy()
    assert machines.list_server_ids() == [0, 1, 2, 5][:3 + reachable_count]
    machines.run("rebalance", "plan", "--add", 1)
    machines.join_machines(6)
    machines.wait_for_rebalance()
    machines.verify_files(contents, 0)
    assert machines.run_json("fsck", "--timeout", 120)["file_count"] == len(contents)


@pytest.mark.parametrize("server_count, added_count", [(1, 1), (1, 2), (2, 2)])
def test_failed_join_to_fewer_than_three_servers_can_be_undone(machines, server_count, added_count):
    machines.create_cluster(*range(server_count))
    contents = machines.write_files("/data")
    added_ids = range(server_count, server_count + added_count)
    for index in added_ids:
        machines.launch_machine(index, "--listen", machines.addresses[index], "--advertise", f"127.0.2.{index}:7460")
    wait_until(lambda: all(map(machines.is_listening, added_ids)))
    machines.run("cluster", "join", *(machines.addresses[index] for index in added_ids), "--timeout", 8, check=False)
    machines.kill_machines(*added_ids)
    machines.run("server", "remove", *added_ids)
    machines.run("rebalance", "wait", "--timeout", 60)
    machines.wait_until_healthy()
    assert machines.list_server_ids() == list(range(server_count))
    machines.kill_machines(0)
    machines.start_machines(0)
    machines.join_machines(5, 6)
    machines.wait_for_rebalance()
    machines.verify_files(contents)


def test_replacement_joins_while_the_old_server_is_down(machines):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    machines.kill_machines(1)
    machines.start_machines(3)
    machines.run("cluster", "join", machines.addresses[3], "--timeout", 60)
    machines.remove_servers(1)
    machines.verify_files(contents)


def test_weight_reset_adds_its_table_before_it_returns(machines):
    machines.create_cluster(0, 1, 2)
    for _ in range(3):
        machines.run("server", "set", 1, "--weight", 1 << 30)
        machines.wait_for_rebalance()
        epoch = machines.run_json("rebalance", "status")["epoch"]
        machines.run("server", "set", 1, "--weight", 0)
        assert machines.run_json("rebalance", "status")["epoch"] == epoch + 1


def test_replacement_timeout_starts_at_the_end_of_the_maintenance(machines):
    machines.create_cluster(0, 1, 2, 3)
    machines.run("server", "maintenance", "start", 3)
    machines.run("cluster", "set", "--replacement-timeout", 8)
    machines.kill_machines(3)
    time.sleep(10)
    start_time = time.monotonic()
    machines.run("server", "maintenance", "end", 3)
    wait_until(lambda: "SERVER_FAILED" in machines.get_problem_codes())
    assert time.monotonic() - start_time > 7


def test_witness_of_an_earlier_cluster_does_not_block_a_creation(machines):
    machines.create_cluster(0)
    machines.join_machines(1, 2)
    machines.kill_machines(0, 1, 2)
    shutil.rmtree(machines.get_data_directory(0))
    machines.start_machines(0)
    machines.run("cluster", "create", machines.addresses[0], "--timeout", 30)


def test_stop_beside_a_full_server_is_not_approved(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=["--shards-per-server", 1])
        directory = cluster.get_data_directory(2)
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (24 << 20)))
        wait_until(lambda: "DISK_FULL" in cluster.get_problem_codes())
        wait_until(lambda: cluster.run("server", "ok-to-stop", 2, check=False).returncode == 0)
        assert cluster.run("server", "ok-to-stop", 1, check=False).returncode == 1
