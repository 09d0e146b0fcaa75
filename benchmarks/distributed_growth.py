#!/usr/bin/python3
"""Grows a cluster of separate machines while other machines run `hlfs bench`, and summarizes their reports."""

import argparse
import json
import math
import time
from pathlib import Path

from load import sleep_until_next_second, summarize_report
from local_cluster import DEFAULT_PROGRAM, Cluster, Json, run_main
from rebalance import sample_rebalance, summarize_migration


def subtract_counts(later: Json, earlier: Json) -> Json:
    return {name: count - earlier.get(name, 0) for name, count in later.items() if count != earlier.get(name, 0)}


def grow_cluster(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    """The load must be in its steady state."""
    initial_events = cluster.query_json("events")["events"]
    steady_time = sleep_until_next_second()
    time.sleep(arguments.steady_seconds - 0.5)
    steady_events = cluster.query_json("events")["events"]
    join_time = sleep_until_next_second()
    cluster.run_command("cluster", "join", "--file", arguments.new_servers)
    join_seconds = time.time() - join_time
    migration = summarize_migration(sample_rebalance(cluster), join_time)
    return {"steady_time": steady_time, "join_seconds": join_seconds, "migration": migration,
            "steady_events": subtract_counts(steady_events, initial_events),
            "migration_events": subtract_counts(cluster.query_json("events")["events"], steady_events)}


def summarize_growth(cluster: Cluster, arguments: argparse.Namespace) -> Json:
    """Returns the format of `run_experiment.py growth`, which plot_growth.py reads."""
    def merge_reports(*options: object) -> Json:
        return summarize_report(cluster.query_json("bench", "--merge", *arguments.reports, *options))

    def merge_window(begin_time: float, end_time: float) -> Json:
        report = merge_reports("--window-begin", math.floor(begin_time), "--window-end", math.ceil(end_time))
        return {key: report[key] for key in ("seconds", "operations_per_second", "latency")}

    result = json.loads(arguments.growth.read_text())
    join_time = result["migration"]["start_time"]
    pipeline = merge_reports()
    return result | {"pipeline": pipeline, "before": merge_window(result["steady_time"], join_time),
                     "during": merge_window(join_time, join_time + result["migration"]["seconds"]),
                     "moved_share": pipeline["moved_file_count"] / max(1, pipeline["tracked_file_count"])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--config", type=Path, default=Path("admin.conf"))
    commands = parser.add_subparsers(required=True)
    grow = commands.add_parser("grow", help="wait, join the servers and follow the rebalance; prints JSON")
    grow.add_argument("new_servers", type=Path, help="a server list for `hlfs cluster join`")
    grow.add_argument("--steady-seconds", type=int, default=30)
    grow.set_defaults(run=grow_cluster)
    summarize = commands.add_parser("summarize", help="add the latencies before and during the move; prints JSON")
    summarize.add_argument("growth", type=Path, help="the output of `grow`")
    summarize.add_argument("reports", type=Path, nargs="+", help="the outputs of `hlfs bench --json`")
    summarize.set_defaults(run=summarize_growth)
    arguments = parser.parse_args()
    print(json.dumps(arguments.run(Cluster(arguments.program, arguments.config), arguments)))


if __name__ == "__main__":
    run_main(main)
