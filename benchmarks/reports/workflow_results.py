"""Reads and merges the output files of one run of the workflow benchmark."""

import collections
import dataclasses
import json
import lzma
import math
from collections.abc import Iterable
from pathlib import Path

from harness.processes import ExperimentError, Json

MISS_BUCKET = -1

# Counts by the upper bound of a bucket in microseconds, or by MISS_BUCKET.
Histogram = collections.Counter[int]


def get_quantile_ms(histogram: Histogram, quantile: float) -> float | None:
    """Returns None if the quantile is a miss or `histogram` is empty."""
    remaining_count = max(1, math.ceil(quantile * histogram.total()))
    for microseconds in sorted(histogram.keys() - {MISS_BUCKET}):
        remaining_count -= histogram[microseconds]
        if remaining_count <= 0:
            return microseconds / 1000
    return None


class Timeline:
    """The sum of the timelines of several processes. Ranges are Unix seconds, and exclude their end."""

    def __init__(self) -> None:
        self.histograms: dict[int, dict[str, Histogram]] = collections.defaultdict(
            lambda: collections.defaultdict(Histogram))
        self.counters: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)

    def add_timeline(self, timeline: Json) -> None:
        for second, interval in timeline.items():
            self.counters[int(second)].update(interval["counters"])
            for name, values in interval["histograms"].items():
                self.histograms[int(second)][name].update(dict(zip(values[::2], values[1::2])))

    def merge_histograms(self, begin_time: int, end_time: int) -> dict[str, Histogram]:
        merged: dict[str, Histogram] = collections.defaultdict(Histogram)
        for second in range(begin_time, end_time):
            for name, histogram in self.histograms.get(second, {}).items():
                merged[name].update(histogram)
        return merged

    def sum_counter(self, name: str, begin_time: int, end_time: int) -> int:
        return sum(self.counters[second][name] for second in range(begin_time, end_time))


@dataclasses.dataclass
class Results:
    # Latencies from the scheduled start, in the second of the scheduled start.
    timeline: Timeline = dataclasses.field(default_factory=Timeline)
    # Durations of the system calls, in the second of the actual start.
    service_timeline: Timeline = dataclasses.field(default_factory=Timeline)
    # The part of `timeline` that each load process has recorded.
    load_timelines: dict[Path, Timeline] = dataclasses.field(default_factory=dict)
    # The machine that wrote each file.
    addresses: dict[Path, str] = dataclasses.field(default_factory=dict)
    # The samples of run.py workflow-machine, by address.
    samples: dict[str, list[Json]] = dataclasses.field(default_factory=dict)
    # The last problem counts of each load process, and `is_verified`.
    loads: dict[Path, Json] = dataclasses.field(default_factory=dict)
    process_count: int = 0
    schedule: Json = dataclasses.field(default_factory=dict)

    def add_record(self, path: Path, record: Json) -> None:
        self.timeline.add_timeline(record.get("timeline", {}))
        self.service_timeline.add_timeline(record.get("service_timeline", {}))
        self.schedule |= record.get("schedule", {})
        self.process_count = record.get("process_count", self.process_count)
        if "process_count" in record:
            self.load_timelines.setdefault(path, Timeline()).add_timeline(record["timeline"])
        if "sample" in record:
            self.addresses[path] = record["address"]
            self.samples.setdefault(record["address"], []).append(record["sample"])
        if "problems" in record:
            self.loads[path] = record["problems"] | {"is_verified": record.get("is_verified", False)}


def read_results(paths: Iterable[Path]) -> Results:
    """Reads files, and the *.jsonl and *.jsonl.xz files below directories. Requires the output of every process."""
    results = Results()
    for root in paths:
        for path in sorted([*root.rglob("*.jsonl"), *root.rglob("*.jsonl.xz")]) if root.is_dir() else [root]:
            try:
                content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
                for line in filter(bytes.strip, content.splitlines()):
                    results.add_record(path, json.loads(line))
            except (ValueError, lzma.LZMAError) as error:
                raise ExperimentError(f"{path}: {error}") from error
    if not results.loads or len(results.loads) != results.process_count:
        raise ExperimentError(f"found the output of {len(results.loads)} workflow_load processes, "
                              f"expected {results.process_count or 'at least 1'}")
    return results
