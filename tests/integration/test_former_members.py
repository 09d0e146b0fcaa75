"""Removed servers, emptied machines and old backups form no second cluster."""
import json
import shutil
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import run_hlfs, wait_until


def is_root_served(machines, *seed_indexes):
    try:
        return run_hlfs("--config", machines.write_config(*seed_indexes), "ls", "/", timeout=6,
                        check=False).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def test_old_backup_beside_emptied_former_members_catches_up(machines, tmp_path):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/before")
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), tmp_path / "backup")
    machines.start_machines(0)
    machines.join_machines(3, 4)
    machines.remove_servers(1, 2)
    contents |= machines.write_files("/after")
    machines.kill_machines(0, 1, 2, 3, 4)
    machines.reinstall_machines(0, 1, 2)
    shutil.copytree(tmp_path / "backup", machines.get_data_directory(0))
    machines.start_machines(0, 1, 2)
    assert not is_root_served(machines, 0, 1, 2)
    machines.start_machines(3, 4)
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_server_that_was_removed_while_down_forms_no_cluster_with_emptied_machines(machines):
    machines.create_cluster(0, 1, 2)
    machines.join_machines(3)
    machines.wait_for_rebalance()
    machines.kill_machines(0)
    machines.run("server", "remove", 0)
    machines.join_machines(4, 5, 6)
    machines.remove_servers(1, 2, 3)
    contents = machines.write_files("/after")
    machines.kill_machines(1, 2, 3)
    machines.reinstall_machines(1, 2, 3)
    machines.start_machines(0, 1, 2, 3)
    assert not is_root_served(machines, 0, 1, 2, 3)
    for _ in range(5):
        machines.verify_files(contents)
        assert machines.list_server_ids() == [4, 5, 6]


def test_status_from_a_removed_server_describes_the_current_cluster(machines):
    machines.create_cluster(0, 1, 2, 3)
    machines.kill_machines(0)
    machines.remove_servers(0)
    machines.join_machines(4, 5, 6)
    machines.remove_servers(1, 2, 3)
    machines.kill_machines(1, 2, 3)
    machines.reinstall_machines(1, 2, 3)
    machines.join_machines(1, 2, 3)
    machines.start_machines(0)
    status = json.loads(run_hlfs("--config", machines.write_config(0), "status", "--json").stdout)
    assert [server["id"] for server in status["servers"]] == list(range(4, 10))


def test_two_lost_disks_need_the_operator(machines):
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    time.sleep(1)
    machines.wait_until_healthy()
    machines.kill_machines(0, 1, 2)
    machines.reinstall_machines(1, 2)
    machines.start_machines(0, 1, 2)
    assert not is_root_served(machines, 0, 1, 2)
    wait_until(lambda: "SHARD_LOGS_LOST" in machines.get_problem_codes())
    assert "server 0 is up" in machines.run("cluster", "recover", 0, "--accept-data-loss", check=False).stderr
    machines.run("cluster", "recover", 1, 2, "--accept-data-loss")
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_disk_from_the_time_of_two_servers_does_not_serve_with_the_reinstalled_other_one(machines, tmp_path):
    machines.create_cluster(0, 1)
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), tmp_path / "backup")
    machines.start_machines(0)
    machines.join_machines(2, 3)
    machines.remove_servers(1)
    machines.kill_machines(0, 1, 2, 3)
    machines.reinstall_machines(0, 1)
    shutil.copytree(tmp_path / "backup", machines.get_data_directory(0))
    machines.start_machines(0, 1)
    is_served = is_root_served(machines, 0, 1)
    with expect_failure("former-configuration-serves"):
        assert not is_served


@pytest.mark.parametrize("restores_witness", [False, True])
def test_restored_first_machine_does_not_serve_alone(machines, tmp_path, restores_witness):
    machines.create_cluster(0)
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), tmp_path / "backup")
    machines.start_machines(0)
    machines.join_machines(1, 2)
    machines.wait_for_rebalance()
    machines.kill_machines(0, 1, 2)
    shutil.rmtree(machines.get_data_directory(0))
    shutil.copytree(tmp_path / "backup", machines.get_data_directory(0))
    if restores_witness:
        shutil.rmtree(machines.get_witness_directory(0))
    machines.start_machines(0)
    is_served = is_root_served(machines, 0)
    assert restores_witness or not is_served
    with expect_failure("restored-witness-serves-alone"):
        assert not is_served
