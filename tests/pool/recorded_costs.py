"""The durations and CPU times of the slow tests. They decide only the schedule, so they may be outdated or missing."""
import json
import pathlib
from typing import Iterator, NamedTuple

from entry_results import CaseResult, read_case_results

COSTS_PATH = pathlib.Path(__file__).with_name("recorded_costs.tsv")


class CostKey(NamedTuple):
    preset: str
    file_name: str
    function_name: str


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float


DEFAULT_COST = Cost(2, 1)
MINIMUM_RECORDED_SECONDS = 6


def read_costs() -> dict[CostKey, Cost]:
    """Returns the cost of the slowest case of each recorded function."""
    rows = (line.split("\t") for line in COSTS_PATH.read_text().splitlines()[1:])
    return {CostKey(*row[:3]): Cost(*map(float, row[3:])) for row in rows}


def write_costs(costs: dict[CostKey, Cost]) -> None:
    rows = [(*key, *(f"{value:.0f}" for value in cost))
            for key, cost in sorted(costs.items()) if cost.seconds >= MINIMUM_RECORDED_SECONDS]
    COSTS_PATH.write_text("".join("\t".join(row) + "\n" for row in [CostKey._fields + Cost._fields, *rows]))


def read_measured_costs(results_directory: pathlib.Path) -> Iterator[tuple[CaseResult, Cost]]:
    """The cases of an entry share its CPU time by their durations."""
    for result in read_case_results(results_directory):
        total = Cost(**json.loads((results_directory / result.entry_name / "cost.json").read_text()))
        yield result, Cost(result.seconds, result.seconds * total.cpu_seconds / total.seconds)
