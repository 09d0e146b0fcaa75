"""Removed servers, emptied machines and old backups form no second cluster."""
import contextlib
import json
import re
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
    machines.wait_for_replication()
    machines.kill_machines(0, 1, 2)
    machines.reinstall_machines(1, 2)
    machines.start_machines(0, 1, 2)
    assert not is_root_served(machines, 0, 1, 2)
    wait_until(lambda: "SHARD_LOGS_LOST" in machines.get_problem_codes())
    assert "server 0 is up" in machines.run("cluster", "recover", 0, "--accept-data-loss", check=False).stderr
    machines.run("cluster", "recover", 1, 2, "--accept-data-loss")
    machines.wait_until_healthy()
    machines.verify_files(contents)


def test_two_empty_servers_can_be_recovered_directly_after_their_start(machines):
    machines.create_cluster(0, 1, 2)
    machines.kill_machines(1, 2)
    machines.reinstall_machines(1, 2)
    # Until server 0 has stepped down in every group, it would send its logs to the empty servers.
    wait_until(lambda: set(re.findall(r"hlfs_replica_leader{.*} (\d)", machines.run("metrics", 0).stdout)) == {"0"})
    machines.start_machines(1, 2)
    machines.run("cluster", "recover", 1, 2, "--accept-data-loss")
    machines.wait_until_healthy()


def read_last_map_record(machines, index):
    """Returns the map version and the creation id."""
    for path in machines.get_witness_directory(index).glob("*.last-map"):
        return tuple(int(line) for line in path.read_text().splitlines() if line.isdigit())[:2]
    return 0, 0


@pytest.mark.parametrize("server_count, is_recovery_forced", [(2, False), (2, True), (3, False)])
def test_restored_data_directories_do_not_serve_with_a_reinstalled_former_member(machines, tmp_path, server_count,
                                                                                 is_recovery_forced):
    *restored_ids, removed_id = range(server_count)
    machines.create_cluster(*range(server_count))
    old_contents = machines.write_files("/before")
    machines.kill_machines(*range(server_count))
    for index in restored_ids:
        shutil.copytree(machines.get_data_directory(index), tmp_path / f"backup{index}")
    machines.start_machines(*range(server_count))
    machines.join_machines(3, 4)
    join_version = machines.run_json("status")["map_version"]
    machines.remove_servers(removed_id)
    new_contents = machines.write_files("/after")
    machines.wait_for_replication()  # The accepted data loss would include a write that only `restored_ids` have.
    wait_until(lambda: all(read_last_map_record(machines, index)[0] >= join_version for index in restored_ids))
    # Otherwise the last write can be only on the two disks that the backups replace.
    wait_until(lambda: not machines.run_json("fsck", "--compare-replicas", "--timeout", 60)["uncompared_replica_count"])
    machines.wait_until_healthy()
    machines.kill_machines(*machines.processes)
    machines.reinstall_machines(removed_id)
    for index in restored_ids:
        shutil.rmtree(machines.get_data_directory(index))
        shutil.copytree(tmp_path / f"backup{index}", machines.get_data_directory(index))
    machines.start_machines(*range(server_count))
    assert not is_root_served(machines, *range(server_count))
    if is_recovery_forced:
        machines.run("cluster", "restore")
    else:
        machines.start_machines(3, 4)
        if len(restored_ids) == 2:  # They are a majority, and might have been the only ones with a committed entry.
            wait_until(lambda: machines.list_server_ids() == [0, 1, 3, 4])
            assert "SHARD_LOGS_LOST" in machines.run("status", "--wait", 5, check=False).stderr
            machines.run("cluster", "recover", *restored_ids, "--accept-data-loss")
    machines.wait_until_healthy()
    machines.verify_files(old_contents if is_recovery_forced else old_contents | new_contents)


@pytest.mark.parametrize("is_reinstalled", [False, True])
def test_earlier_cluster_does_not_adopt_an_empty_server(machines, is_reinstalled):
    machines.create_cluster(3, 4, 2)
    machines.kill_machines(2, 3, 4)
    machines.reinstall_machines(2)
    machines.create_cluster(0, 1, 2)
    contents = machines.write_files("/data")
    wait_until(lambda: read_last_map_record(machines, 2)[1] != 0)
    machines.kill_machines(0, 1, 2)
    shutil.rmtree(machines.get_data_directory(2))
    if is_reinstalled:
        shutil.rmtree(machines.get_witness_directory(2))
    machines.start_machines(2, 3)
    time.sleep(5)  # A server without a leader offers its map after 2 s.
    is_adopted = (machines.get_data_directory(2) / "identity").exists()
    assert is_reinstalled or not is_adopted
    with expect_failure("earlier-cluster-adopts-reinstalled-server", is_intermittent=True):
        assert not is_adopted
    if not is_reinstalled:
        machines.start_machines(0, 1)
        shutil.copy(machines.write_config(0, 1, 2), machines.admin_config)
        machines.wait_until_healthy()
        machines.verify_files(contents)


def save_first_machine(machines, backup_directory):
    time.sleep(1)  # The data directory of a new server records its witness file with a delay.
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), backup_directory / "data")
    shutil.copytree(machines.get_witness_directory(0), backup_directory / "witness")
    machines.start_machines(0)


def restore_first_machine(machines, backup_directory, witness_state):
    shutil.rmtree(machines.get_data_directory(0))
    shutil.copytree(backup_directory / "data", machines.get_data_directory(0))
    if witness_state != "current":
        shutil.rmtree(machines.get_witness_directory(0))
    if witness_state == "restored":
        shutil.copytree(backup_directory / "witness", machines.get_witness_directory(0))


@pytest.mark.parametrize("witness_state", ["empty", "restored"])
def test_disk_from_the_time_of_two_servers_does_not_serve_with_the_reinstalled_other_one(machines, tmp_path,
                                                                                         witness_state):
    machines.create_cluster(0, 1)
    save_first_machine(machines, tmp_path / "backup")
    machines.join_machines(2, 3)
    machines.remove_servers(1)
    machines.kill_machines(0, 1, 2, 3)
    machines.reinstall_machines(1)
    restore_first_machine(machines, tmp_path / "backup", witness_state)
    machines.start_machines(0, 1)
    is_served = is_root_served(machines, 0, 1)
    with expect_failure("former-configuration-serves") if witness_state == "restored" else contextlib.nullcontext():
        assert not is_served


@pytest.mark.parametrize("witness_state", ["current", "empty", "restored"])
def test_restored_first_machine_does_not_serve_alone(machines, tmp_path, witness_state):
    machines.create_cluster(0)
    save_first_machine(machines, tmp_path / "backup")
    machines.join_machines(1, 2)
    machines.wait_for_rebalance()
    machines.kill_machines(0, 1, 2)
    restore_first_machine(machines, tmp_path / "backup", witness_state)
    machines.start_machines(0)
    is_served = is_root_served(machines, 0)
    with expect_failure("restored-witness-serves-alone") if witness_state == "restored" else contextlib.nullcontext():
        assert not is_served


def test_client_with_further_addresses_ignores_a_restored_first_machine(machines, tmp_path):
    machines.create_cluster(0)
    save_first_machine(machines, tmp_path / "backup")
    machines.join_machines(1, 2, 3)
    machines.remove_servers(0)  # No server contacts it any more.
    contents = machines.write_files("/data", 1)
    machines.kill_machines(0)
    restore_first_machine(machines, tmp_path / "backup", "restored")
    machines.start_machines(0)
    is_root_served(machines, 0)  # Waits for its elections.
    for _ in range(20):
        machines.verify_files(contents, 0, 1)
