"""Prints one short line for each line of `run.py experiment steady`, `growth` or `failover` on the standard input."""

import argparse
import json
import math
import sys

from harness.processes import Json

MUTATION_NAMES = ["mkdir", "link", "create", "rename", "unlink", "rmdir"]


def format_latency(report: Json) -> str:
    """Returns p50/p99 in milliseconds, of all operations and, if the report has them, of mutations."""
    classes = [report["latency"][name] for name in ("overall", "mutations") if name in report["latency"]]
    return " ".join(f"{latency['p50_ms']}/{latency['p99_ms']}" for latency in classes)


def format_target_usage(result: Json) -> str:
    """Returns the p99 during a rebalance as a share of its limit, 1.5 times the steady p99 plus 1 ms.

    Without a class for all mutations, the second figure is that of the worst kind of mutation.
    """
    before, during = result["before"]["latency"], result["during"]["latency"]

    def compute_usage(name: str) -> float:
        return (during[name]["p99_ms"] or math.inf) / (1.5 * (before[name]["p99_ms"] or 0) + 1)

    usages = [compute_usage("overall"),
              max(map(compute_usage, ["mutations"] if "mutations" in before else MUTATION_NAMES))]
    return f"p99 target {'met' if max(usages) <= 1 else 'MISSED'} ({usages[0]:.0%}, {usages[1]:.0%} of the limit)"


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
        parts = [*windows, rates, f"{result.get('moved_share', 0):.1%} moved"]
        if "stolen_core_count" in migration:
            parts.append(f"{migration['stolen_core_count']:.1f} cores stolen")
        return "; ".join([*parts, format_target_usage(result)] if windows else parts)
    if "kill_time" in result:
        return (f"{result['before']['operations_per_second']:.0f} ops/s; before {format_latency(result['before'])}, "
                f"after {format_latency(result['after'])}, p99.9 {result['after']['latency']['overall']['p999_ms']}, "
                f"stall {result['longest_stall_ms']} ms; recovery {result['recovery_seconds']} s")
    return (f"{result['operations_per_second']:.0f} ops/s; {format_latency(result)} ms; CPU us/op "
            f"{result['system_cpu_us_per_operation']:.0f} + {result['load_cpu_us_per_operation']:.0f}")


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    for line in sys.stdin:
        print(summarize_result(json.loads(line)), flush=True)
