"""The status reports a server that waits because its witness file is newer than its cluster map."""
import json
import shutil

import pytest

from local_cluster import wait_until


def get_status(machines):
    return json.loads(machines.run("status", "--json", check=False).stdout)


def list_witness_causes(machines):
    return [problem["cause"] for problem in get_status(machines)["problems"]
            if problem["code"] == "WITNESS_NEWER_THAN_MAP"]


def test_status_reports_a_server_that_its_witness_file_blocks(machines, tmp_path):
    machines.create_cluster(0)
    machines.kill_machines(0)
    shutil.copytree(machines.directory / "server", tmp_path / "backup")
    machines.start_machines(0)
    machines.wait_until_healthy()
    machines.join_machines(1, 2)
    machines.wait_for_rebalance()
    wait_until(lambda: list(machines.directory.glob("witness/0/*.witness")))
    machines.kill_machines(0, 1, 2)
    shutil.rmtree(machines.directory / "server")
    shutil.copytree(tmp_path / "backup", machines.directory / "server")
    machines.start_machines(0)
    wait_until(lambda: list_witness_causes(machines))
    result = machines.run("status", "--wait", 5, check=False)
    assert "witness" in result.stdout + result.stderr


@pytest.mark.parametrize("is_emptied", [False, True])
def test_status_reports_a_removed_server_after_a_restore_of_all_servers(machines, tmp_path, is_emptied):
    machines.create_cluster(0, 1, 2, 3)
    machines.kill_machines(0, 1, 2, 3)
    shutil.copytree(machines.directory / "server", tmp_path / "backup")
    machines.start_machines(0, 1, 2, 3)
    machines.wait_until_healthy()
    # The restored cluster must not reach the witnessed version by its own changes of the map.
    for command in ["pause", "resume"] * 5:
        machines.run("rebalance", command)
    machines.remove_servers(3)
    wait_until(lambda: list(machines.get_witness_directory(3).glob("*.witness")))
    assert not list_witness_causes(machines)
    machines.kill_machines(0, 1, 2, 3)
    shutil.rmtree(machines.directory / "server")
    shutil.copytree(tmp_path / "backup", machines.directory / "server")
    if is_emptied:
        shutil.rmtree(machines.get_data_directory(3))
    machines.start_machines(0, 1, 2, 3)

    wait_until(lambda: list_witness_causes(machines))
    assert list_witness_causes(machines)[0].startswith("server 3 ")
    assert not get_status(machines)["healthy"]
    assert machines.run("server", "ok-to-stop", 0, check=False).returncode == 1

    machines.run("cluster", "restore")
    machines.wait_until_healthy()
