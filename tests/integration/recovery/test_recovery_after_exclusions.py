"""`hlfs cluster recover` of groups whose remaining logs have other voters than the map."""
import shutil

import pytest


def lose_last_two_voters(machines):
    """Returns the files of which server 2 has the only remaining log."""
    machines.create_cluster(*range(5))
    machines.exclude_machines(0, 1)
    contents = {}
    for index in range(10):
        contents |= machines.write_files(f"/data{index}", 6)
    machines.wait_for_rebalance()
    machines.exclude_third_machine(2)
    machines.kill_machines(3, 4)
    for index in (3, 4):
        shutil.rmtree(machines.get_data_directory(index))
    return contents


@pytest.mark.parametrize("empty_indexes", [(3, 4), (3,)])
def test_recovery_keeps_the_longest_log(machines, empty_indexes):
    contents = lose_last_two_voters(machines)
    machines.start_machines(0, 1, 2, *empty_indexes)
    machines.run("cluster", "recover", 3, 4, "--accept-data-loss")
    machines.verify_files(contents)


def test_recovery_refuses_while_a_longer_log_may_be_down(machines):
    contents = lose_last_two_voters(machines)
    machines.start_machines(1, 2, 3, 4)
    result = machines.run("cluster", "recover", 3, 4, "--accept-data-loss", check=False)
    assert result.returncode == 1 and "servers 0 may have the longest remaining log" in result.stderr
    machines.start_machines(0)
    machines.run("cluster", "recover", 3, 4, "--accept-data-loss")
    machines.verify_files(contents)


def test_recovery_without_both_voters_names_its_remedy(machines):
    contents = lose_last_two_voters(machines)
    machines.start_machines(0, 1, 2)
    result = machines.run("cluster", "recover", 3, 4, "--accept-data-loss", check=False)
    assert result.returncode == 1 and "Start them, with empty data directories" in result.stderr
    machines.start_machines(3, 4)
    machines.run("cluster", "recover", 3, 4, "--accept-data-loss")
    machines.verify_files(contents)
