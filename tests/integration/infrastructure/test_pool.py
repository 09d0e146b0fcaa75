"""The division of the tests into ctest entries, and of the processors into groups."""
import os
import subprocess
import sys

import pytest

from local_cluster import REPOSITORY
from pool_entries import MAXIMUM_ENTRY_SECONDS, VARIANTS, Case, plan_entries
from processor_groups import ProcessorGroups
from recorded_costs import Cost, CostKey


def test_each_case_is_in_one_entry():
    cases = [Case("mount/test_a", f"test_{index % 3}", index, frozenset(["exclusive_processors"][:index % 7 == 0]))
             for index in range(40)]
    costs = {CostKey("release", "mount/test_a", f"test_{index}"): Cost(seconds, 1)
             for index, seconds in enumerate([20, 500])}
    entries = list(plan_entries(VARIANTS["wide"], cases, costs))
    assert sorted(case.index for entry in entries for case in entry.cases) == list(range(40))
    assert len({entry.name for entry in entries}) == len(entries)
    for entry in entries:
        assert len(entry.cases) == 1 or entry.cost.seconds <= MAXIMUM_ENTRY_SECONDS
        assert len({case.is_exclusive for case in entry.cases}) == 1


@pytest.mark.parametrize("file_name", ["faults/test_history", "faults/test_history_limits", "mount/test_mount_posix"])
def test_each_file_is_in_one_narrow_variant(file_name):
    case = Case(file_name, "test_a", 0)
    assert VARIANTS["narrow"].includes_case(case) != VARIANTS["narrow_extended"].includes_case(case)


def test_case_indexes_select_from_the_sorted_node_ids():
    def list_node_ids(*options):
        command = [sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", "--collect-only", __file__]
        return sorted(line for line in subprocess.check_output([*command, *options]).splitlines() if b"::" in line)

    assert list_node_ids("--case-indexes=0,2,4") == list_node_ids()[:5:2]


@pytest.mark.parametrize("processors, expected_group_ids, expected_request", [
    ({3}, ["3"], "even:10"), ({0, 1}, ["0_1"], "even:20"), (set(range(6)), ["0_1_2_3"], "even:40"),
    (set(range(2, 10)), ["2_3_4_5", "6_7_8_9"], "even:40,odd:40")])
def test_exclusive_request_fits_any_machine(processors, expected_group_ids, expected_request):
    groups = ProcessorGroups(processors)
    assert (groups.group_ids, groups.add_request(2, True, 1, 1)) == (expected_group_ids, expected_request)


def test_entry_keeps_its_exit_status_and_leaves_no_process_or_file(tmp_path):
    """The output would not end before `sleep` does."""
    allocation = {"CTEST_RESOURCE_GROUP_0": "even",
                  "CTEST_RESOURCE_GROUP_0_EVEN": f"id:{min(os.sched_getaffinity(0))},slots:10"}
    command = [sys.executable, "-B", REPOSITORY / "tests/pool/run_entry.py", tmp_path, "sh", "-c",
               'setsid sleep 600 & touch "$TMPDIR/file" && echo "$TMPDIR" && exit 3']
    result = subprocess.run(command, env=os.environ | allocation, stdout=subprocess.PIPE, text=True, timeout=120)
    assert result.returncode == 3 and (tmp_path / "cost.json").exists()
    assert not os.path.exists(result.stdout.strip())
