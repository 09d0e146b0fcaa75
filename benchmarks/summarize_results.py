#!/usr/bin/python3
"""Prints one short line for each line of `run_experiment.py steady`, `growth` or `failover` on the standard input."""

import json
import sys

from local_cluster import Json


def format_latency(report: Json) -> str:
    """Returns p50/p99 in milliseconds, of all operations and, if the report has them, of mutations."""
    classes = [report["latency"][name] for name in ("overall", "mutations") if name in report["latency"]]
    return " ".join(f"{latency['p50_ms']}/{latency['p99_ms']}" for latency in classes)


def summarize_result(result: Json) -> str:
    if "migration" in result:
        migration = result["migration"]
        windows = [f"{name} {format_latency(result[name])} ms"
                   for name in ("before", "during", "after") if name in result]
        rates = (f"{migration['files_per_second']:.0f} files/s and {migration['mb_per_second']:.0f} MB/s "
                 f"({migration['middle_mb_per_second'] or 0:.0f} in the middle) for {migration['seconds']:.1f} s")
        if "disk" in result:
            rates += (f"; the disk writes three copies at {result['disk']['three_copies_mb_per_second']:.0f} MB/s, "
                      f"and moves them at {result['disk']['move_mb_per_second']:.0f}")
        return "; ".join([*windows, rates, f"{result.get('moved_share', 0):.1%} moved"])
    if "kill_time" in result:
        return (f"{result['before']['operations_per_second']:.0f} ops/s; before {format_latency(result['before'])}, "
                f"after {format_latency(result['after'])}, p99.9 {result['after']['latency']['overall']['p999_ms']}, "
                f"stall {result['longest_stall_ms']} ms; recovery {result['recovery_seconds']} s")
    return (f"{result['operations_per_second']:.0f} ops/s; {format_latency(result)} ms; CPU us/op "
            f"{result['system_cpu_us_per_operation']:.0f} + {result['load_cpu_us_per_operation']:.0f}")


if __name__ == "__main__":
    for line in sys.stdin:
        print(summarize_result(json.loads(line)), flush=True)
