#!/usr/bin/python3 -B
"""Runs the integration tests of all variants in one ctest pool, the most expensive first.

Other arguments go to ctest, such as `--tests-regex wide/mount/` or `--rerun-failed`.
"""
import argparse
import concurrent.futures
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys

from entry_results import format_summary, read_case_results
from pool_entries import PYTEST_OPTIONS, REPOSITORY, TEST_DIRECTORY, VARIANTS, Entry, collect_cases, plan_entries
from processor_groups import ProcessorGroups
from recorded_costs import Cost, CostKey, read_costs, read_measured_costs, write_costs
from run_entry import TIMEOUT_SECONDS

POOL_DIRECTORY = REPOSITORY / "build/pool"
RESULTS_DIRECTORY = POOL_DIRECTORY / "results"
# Only with 8 processors does a process start all of its threads (event_loop/processor_budget.h).
EIGHT_PROCESSOR_FILE_PATTERN = "^faults/"


def get_command(entry: Entry) -> list[object]:
    result_directory = RESULTS_DIRECTORY / entry.name
    wrapper = [REPOSITORY / "scripts/run-sanitized"] if entry.variant.preset == "sanitize" else []
    return [*wrapper, sys.executable, "-B", REPOSITORY / "tests/pool/run_entry.py", result_directory,
            sys.executable, "-B", "-m", "pytest", *PYTEST_OPTIONS, TEST_DIRECTORY / f"{entry.cases[0].file_name}.py",
            f"--junitxml={result_directory}/junit.xml",
            f"--case-indexes={','.join(str(case.index) for case in entry.cases)}"]


def format_entry(entry: Entry, groups: ProcessorGroups) -> str:
    case = entry.cases[0]
    group_count = 2 if re.search(EIGHT_PROCESSOR_FILE_PATTERN, case.file_name) else 1
    properties = {
        # Exclusive entries start first, because no group is idle later.
        "COST": max(entry.cost) + (group_count * TIMEOUT_SECONDS if case.is_exclusive else 0),
        "ENVIRONMENT": ";".join(f"{name}={value}" for name, value in entry.variant.get_environment().items()),
        "RESOURCE_GROUPS": groups.add_request(group_count, case.is_exclusive, *entry.cost),
        "TIMEOUT": TIMEOUT_SECONDS + 60,  # run_entry.py ends the entry first.
    }
    command_text = " ".join(f"[=[{argument}]=]" for argument in get_command(entry))
    property_text = " ".join(f"{name} [=[{value}]=]" for name, value in properties.items())
    return f"add_test({entry.name} {command_text})\nset_tests_properties({entry.name} PROPERTIES {property_text})\n"


def run_ctest(entries: list[Entry], ctest_arguments: list[str]) -> int:
    groups = ProcessorGroups(os.sched_getaffinity(0))
    shutil.rmtree(RESULTS_DIRECTORY, ignore_errors=True)
    RESULTS_DIRECTORY.mkdir(parents=True)
    entries = sorted(entries, key=lambda entry: (entry.cases[0].is_exclusive, entry.cost), reverse=True)
    (POOL_DIRECTORY / "CTestTestfile.cmake").write_text("".join(format_entry(entry, groups) for entry in entries))
    specification_path = POOL_DIRECTORY / "processors.json"
    specification_path.write_text(json.dumps(groups.get_resource_specification()))
    return subprocess.call(["ctest", "--test-dir", str(POOL_DIRECTORY), "--output-on-failure", "--no-tests=error",
                            "--resource-spec-file", str(specification_path),
                            "--parallel", str(groups.get_maximum_entry_count()), *ctest_arguments])


def record_costs(entries: list[Entry], results_directory: pathlib.Path) -> None:
    """A test that has not run keeps its cost."""
    costs: dict[CostKey, Cost] = {}
    for result, cost in read_measured_costs(results_directory):
        variant_name, _, file_name = result.entry_name.partition(".")[0].partition("/")
        key = CostKey(VARIANTS[variant_name].preset, file_name, result.case_name.partition("[")[0])
        costs[key] = max(cost, costs.get(key, cost))
    existing_keys = {CostKey(entry.variant.preset, case.file_name, case.function_name)
                     for entry in entries for case in entry.cases}
    write_costs({key: cost for key, cost in (read_costs() | costs).items() if key in existing_keys})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--record-costs", nargs="?", const=RESULTS_DIRECTORY, type=pathlib.Path, metavar="DIRECTORY",
                        help="run no test, but write the costs of the run whose results are in DIRECTORY "
                             "(default: the last run) to recorded_costs.tsv")
    arguments, ctest_arguments = parser.parse_known_args()
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        cases = executor.submit(collect_cases).result()
    costs = read_costs()
    entries = [entry for variant in VARIANTS.values() for entry in plan_entries(variant, cases, costs)]
    if arguments.record_costs:
        record_costs(entries, arguments.record_costs)
        return 0
    status = run_ctest(entries, ctest_arguments)
    for line in format_summary(list(read_case_results(RESULTS_DIRECTORY))):
        print(line)
    return status


if __name__ == "__main__":
    sys.exit(main())
