"""Reports one run of the workflow benchmark. Fails after an error, a wrong answer or an unfinished verification."""

import argparse
import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.processes import ExperimentError, Json
from reports.workflow_breakdown import summarize_breakdown
from reports.workflow_figures import CLASSES, QUANTILES, compute_ratio, summarize_run
from reports.workflow_results import Results, read_results

LISTED_OPERATION_COUNT = 12


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{} ({}-{})".format(*(format_value(value[key]) for key in ("mean", "min", "max")))
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"
    return "-" if value is None else str(value)


def format_quantiles(latency: Json | None, unit: str, labels: Sequence[str] = tuple(QUANTILES)) -> str:
    return "/".join("miss" if latency[f"{label}_ms"] is None else format_value(latency[f"{label}_{unit}"])
                    for label in labels) if latency else "-"


def print_table(rows: Sequence[Sequence[object]]) -> None:
    cells = [[format_value(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip())
    print()


def print_windows(windows: dict[str, Json]) -> None:
    rows: list[Sequence[object]] = [
        ["window", "offered/s", "completed/s", "echo ms", "mutations ms", "in round trips", "p99/steady",
         "worst metadata p99, round trips", "overall p99.9, round trips", "disk sync p50/p99/max ms"]]
    steady_p99_ms = windows.get("steady", {}).get("latency", {}).get("mutations", {}).get("p99_ms")
    for name, window in windows.items():
        latency = window["latency"]
        worst_type = max(sorted(CLASSES["metadata"] & latency.keys()), default="",
                         key=lambda call_type: latency[call_type]["p99_ms"] or math.inf)
        rows.append([name, latency.get("overall", {}).get("count", 0) / window["seconds"],
                     window["completed_per_second"], format_quantiles(latency.get("echo"), "ms"),
                     format_quantiles(latency.get("mutations"), "ms"),
                     format_quantiles(latency.get("mutations"), "round_trips"),
                     compute_ratio(latency.get("mutations", {}).get("p99_ms"), steady_p99_ms),
                     f"{worst_type} {format_quantiles(latency.get(worst_type), 'round_trips', ['p99'])}",
                     format_quantiles(latency.get("overall"), "round_trips", ["p999"]),
                     format_quantiles(window["disk_sync"], "ms", ["p50", "p99", "max"])])
    print_table(rows)


def print_types(phase: str, window: Json) -> None:
    print_table([[phase, "count", "misses", "ms", "round trips", "system call alone, ms"],
                 *([name, latency["count"], latency["miss_count"], format_quantiles(latency, "ms"),
                    format_quantiles(latency, "round_trips"), format_quantiles(window["service_time"].get(name), "ms")]
                   for name, latency in window["latency"].items())])


def print_resources(phases: dict[str, Json]) -> None:
    keys = ["write_mb_per_second", "read_mb_per_second", "network_bytes_per_written_byte", "sent_mb_per_second",
            "received_mb_per_second"]
    rows = [["mean (min-max) by machine", *phases],
            *([key, *(phase[key] for phase in phases.values())] for key in keys)]
    for key, names in (("core_percent", ("server", "mount", "load")), ("machine_percent", ("busy", "steal"))):
        rows += [[f"{key} {name}", *(phase[key][name] for phase in phases.values())] for name in names]
    print_table(rows)


def print_columns(title: str, columns: dict[str, Json]) -> None:
    names = dict.fromkeys(name for column in columns.values() for name in column)
    if names:
        print_table([[title, *columns],
                     *([name, *(column.get(name) for column in columns.values())] for name in names)])


def print_limits(summary: Json) -> None:
    breakdown = summary["breakdown"]
    figures = [("growth, s", summary["move"]["seconds"], breakdown["duration_limit"]["seconds"])
               ] if "move" in summary else []
    for name, window in breakdown["windows"].items():
        mutations, limit = summary[name]["latency"].get("mutations", {}), window["mutation_limit"]
        figures += [(f"{name}: mutation {label}, ms", mutations.get(f"{label}_ms"), limit[f"{label}_ms"])
                    for label in ("p50", "p99")]
        figures.append((f"{name}: that p99 on the median client", window["clients"]["median_p99_ms"], limit["p99_ms"]))
    print_table([["where the time goes", "measured", "limit", "ratio"],
                 *([*figure, compute_ratio(*figure[1:])] for figure in figures)])
    if "move" in summary:
        print("A new server must receive {} MB, at {} MB/s.\n".format(
            *(format_value(breakdown["duration_limit"][key]) for key in ("mb_per_new_server", "mb_per_second"))))


def print_leaders(window_name: str, leaders: Json) -> None:
    if operations := list(leaders["operations"].items())[:LISTED_OPERATION_COUNT]:
        print_table([[f"{window_name}: leaders", *operations[0][1]],
                     *([name, *figures.values()] for name, figures in operations)])
        keys = ("requests_per_second", "requests_per_call", "busiest_to_median")
        print_table([*((key, leaders[key]) for key in keys),
                     ("lock_waits_per_second", leaders["events_per_second"].get("lock.waited", 0))])


def print_breakdown(summary: Json) -> None:
    print_limits(summary)
    windows, phases = summary["breakdown"]["windows"], summary["breakdown"].get("phases", {})
    print_columns("seconds after the join", {
        name: {key: phase[key] for key in ("half_seconds", "p90_seconds", "last_seconds", "machine_count")}
        for name, phase in phases.items()})
    print_columns("mean by machine; a phase until its p90", {
        f"{name}, {group}": figures for name, period in (windows | phases).items() if name != "publication"
        for group, figures in period["machines"].items()})
    for name, phase in phases.items():
        print_columns(f"{name}: the last machines", phase["last_machines"] | {"median": phase["median_machine"]})
    for name, window in windows.items():
        print_columns(f"{name}: the slowest clients", window["clients"]["slowest"])
        print_leaders(name, window["leaders"])


def print_report(results: Results, link_mb_per_second: float | None, uses_json: bool) -> None:
    summary = summarize_run(results, link_mb_per_second)
    summary["breakdown"] = summarize_breakdown(results, summary, link_mb_per_second)
    if uses_json:
        print(json.dumps(summary))
    else:
        print("Latencies are p50/p99/p99.9.\n")
        phases = {name: summary[name] for name in ("steady", "growth", "fault") if name in summary}
        for name, phase in phases.items():
            print_types(name, phase)
        print_windows(phases | {f"+{window['begin_time'] - summary['windows'][0]['begin_time']} s": window
                                for window in summary.get("windows", [])})
        print_resources(phases)
        print_breakdown(summary)
        print_table([*summary.get("move", {}).items(),
                     *((f"peak_memory_mb {role}", value) for role, value in summary["peak_memory_mb"].items()),
                     *((key, summary[key]) for key in ["leader_timeout_count"] if summary[key] is not None),
                     *((key, summary[key]) for key in ("error_count", "wrong_answer_count", "unissued_count"))])
    if summary["error_count"] or summary["wrong_answer_count"]:
        raise ExperimentError("errors or wrong answers:\n" + "\n".join(summary["examples"]))
    if not summary["is_verified"]:
        raise ExperimentError("workflow_load has not finished its final verification")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="output files, or directories that contain them")
    parser.add_argument("--link-mb-per-second", type=float, help="the rate of a new server's link")
    parser.add_argument("--schedule", type=int, nargs=3, metavar=("STEADY", "JOIN", "END"), default=[],
                        help="Unix times, for a run without run.py workflow-coordinator")
    parser.add_argument("--json", action="store_true", help="print all figures as JSON")
    arguments = parser.parse_args()
    results = read_results(arguments.paths)
    results.schedule |= zip(("steady_time", "join_time", "end_time"), arguments.schedule)
    print_report(results, arguments.link_mb_per_second, arguments.json)
