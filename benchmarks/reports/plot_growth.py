"""Plots the p99 latency and the migration rate over time, from the output of `run.py experiment growth`."""

import argparse
import json
import math
from pathlib import Path

from matplotlib.figure import Figure

from harness.processes import Json


def plot_run(result: Json) -> Figure:
    migration = result["migration"]
    start_time = migration["start_time"]
    figure = Figure(figsize=(8, 5), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, 1, sharex=True)
    timeline = result["pipeline"]["timeline"]
    seconds = [interval["unix_second"] + 0.5 - start_time for interval in timeline]
    for key, label in (("p99_ms", "all operations"), ("mutation_p99_ms", "mutations")):
        latency_axes.plot(seconds, [math.nan if row[key] is None else row[key] for row in timeline], label=label)
    for second, interval in zip(seconds, timeline):
        if interval["p99_ms"] is None or interval["mutation_p99_ms"] is None:
            latency_axes.axvline(second, color="red")  # More than 1% of the operations were misses.
    latency_axes.set(ylabel="p99 of each second (ms)", ylim=(0, None),
                     title=f"{result['pipeline']['offered_rate']:,.0f} operations per second, open loop")
    latency_axes.legend()

    samples = [{"unix_time": start_time, "moved_file_count": 0}] + migration["samples"]
    rates = [(later["moved_file_count"] - earlier["moved_file_count"]) / (later["unix_time"] - earlier["unix_time"])
             for earlier, later in zip(samples, samples[1:])]
    rate_axes.stairs(rates, [sample["unix_time"] - start_time for sample in samples], fill=True, color="tab:green")
    rate_axes.set(xlabel="seconds since the servers were added", ylabel="files moved per second", ylim=(0, None),
                  title=f"{migration['files_per_second']:,.0f} files/s, {migration['mb_per_second']:,.0f} MB/s")
    for axes in (latency_axes, rate_axes):
        axes.axvspan(0, migration["seconds"], color="0.92", zorder=0)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="JSON lines")
    parser.add_argument("output", type=Path, help="an .svg or .png file")
    parser.add_argument("--run", type=int, default=0, help="index of the line to plot")
    arguments = parser.parse_args()
    plot_run(json.loads(arguments.results.read_text().splitlines()[arguments.run])).savefig(arguments.output)
