"""Divides the integration tests into ctest entries. An entry is one pytest process with some cases of one file."""
import contextlib
import dataclasses
import io
import itertools
import os
import pathlib
import re
from typing import Any, Iterator

import pytest

from recorded_costs import DEFAULT_COST, Cost, CostKey

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
TEST_DIRECTORY = REPOSITORY / "tests/integration"
PYTEST_OPTIONS = ["-q", "-p", "no:cacheprovider"]
MAXIMUM_ENTRY_SECONDS = 90


@dataclasses.dataclass(frozen=True)
class Case:
    file_name: str  # Relative to TEST_DIRECTORY, without ".py".
    function_name: str
    index: int  # Among the cases of the file, for pytest's option --case-indexes.
    markers: frozenset[str] = frozenset()

    @property
    def is_exclusive(self) -> bool:
        return "exclusive_processors" in self.markers


@dataclasses.dataclass(frozen=True)
class Variant:
    """A build and a directory layout, and the files that run with them."""
    name: str
    preset: str
    has_wide_directories: bool
    file_pattern: str

    def includes_case(self, case: Case) -> bool:
        is_too_slow = self.preset == "sanitize" and "native_only" in case.markers
        needs_other_layout = not self.has_wide_directories and "wide_only" in case.markers
        return re.search(self.file_pattern, case.file_name) is not None and not (is_too_slow or needs_other_layout)

    def get_environment(self) -> dict[str, str]:
        return {"HLFS_BINARY": str(REPOSITORY / "build" / self.preset / "bin/hlfs"),
                "HLFS_WIDE_DIRECTORIES": str(int(self.has_wide_directories))}


# The files that `make test` also runs in the default layout.
NARROW_FILE_PATTERN = ("/test_(file_commands|fsck_repairs|history|mount_(content|directory_times|hard_links|locks|"
                       "posix|reference)|python|python_moves|upgrade_during_rebalance)$")
VARIANTS = {variant.name: variant for variant in (
    Variant("wide", "release", True, ""),
    Variant("narrow", "release", False, NARROW_FILE_PATTERN),
    Variant("narrow_extended", "release", False, f"^(?!.*{NARROW_FILE_PATTERN})"),
    Variant("sanitize", "sanitize", True, "/test_(?!.*(pipelines|stopped_clocks|file_commands_races))"
                                          "(mount_|file_commands|history|operator_commands)"),
)}


@dataclasses.dataclass(frozen=True)
class Entry:
    """All `cases` have the same file_name and is_exclusive."""
    name: str
    variant: Variant
    cases: list[Case]
    cost: Cost


class CaseCollector:
    """A pytest plugin."""

    def __init__(self) -> None:
        self.cases: list[Case] = []

    def pytest_collection_finish(self, session: Any) -> None:
        for path, file_items in itertools.groupby(sorted(session.items, key=lambda item: item.nodeid),
                                                  lambda item: item.path):
            file_name = str(path.relative_to(TEST_DIRECTORY).with_suffix(""))
            for index, item in enumerate(file_items):
                markers = frozenset(marker.name for marker in item.iter_markers())
                self.cases.append(Case(file_name, item.originalname, index, markers))


def collect_cases() -> list[Case]:
    """Imports the test files, which changes the namespaces and the environment of this process."""
    os.environ.update(VARIANTS["wide"].get_environment())
    collector = CaseCollector()
    with contextlib.redirect_stdout(io.StringIO()) as output:
        status = pytest.main([*PYTEST_OPTIONS, "--collect-only", "--assert=plain", str(TEST_DIRECTORY)], [collector])
    if status != pytest.ExitCode.OK:
        raise RuntimeError(f"the collection of the tests ended with status={status}:\n{output.getvalue()}")
    return collector.cases


def divide_cases(costs: dict[Case, Cost]) -> Iterator[list[Case]]:
    """Yields each case once, in lists that take at most MAXIMUM_ENTRY_SECONDS or have one case."""
    part: list[Case] = []
    for case in sorted(costs, key=lambda case: case.is_exclusive):
        seconds = sum(costs[member].seconds for member in [*part, case])
        if part and (seconds > MAXIMUM_ENTRY_SECONDS or part[0].is_exclusive != case.is_exclusive):
            yield part
            part = []
        part.append(case)
    yield part


def plan_entries(variant: Variant, cases: list[Case], recorded_costs: dict[CostKey, Cost]) -> Iterator[Entry]:
    for file_name, file_cases in itertools.groupby(filter(variant.includes_case, cases), lambda case: case.file_name):
        costs = {case: recorded_costs.get(CostKey(variant.preset, file_name, case.function_name), DEFAULT_COST)
                 for case in file_cases}
        parts = list(divide_cases(costs))
        for number, part in enumerate(parts, 1):
            suffix = f".{number}" if len(parts) > 1 else ""
            cost = Cost(sum(costs[case].seconds for case in part), sum(costs[case].cpu_seconds for case in part))
            yield Entry(f"{variant.name}/{file_name}{suffix}", variant, part, cost)
