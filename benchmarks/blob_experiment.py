#!/usr/bin/python3
"""Usage: blob_experiment.py DIRECTORY CASE[:SWITCH=VALUE,...]...

The cases are l (limit), s (stream), w (files of 1-4 MiB), m (files of 128 KiB) and i (w beside small creates).
Prints MB/s, and the device's writes and flushes for each 4 MB.
"""

import os
import sys
import time
from pathlib import Path

from disk_limit import measure_disk_limit
from load import start_bench, start_together
from local_cluster import DEFAULT_PROGRAM, LocalCluster, start_cluster


def read_disk_counts() -> list[int]:
    return [int(word) for word in Path("/sys/block/vda/stat").read_text().split()]


def measure_case(cluster: LocalCluster, case: str) -> str:
    if case == "s":
        block, block_count = os.urandom(1 << 20), int(os.environ.get("MIB", "1536"))
        start_time = time.monotonic()
        with open(cluster.list_mounts()[0] / "stream", "wb", 0) as output_file:
            for _ in range(block_count):
                output_file.write(block)
            os.fsync(output_file.fileno())
        return f"{block_count * len(block) / 1e6 / (time.monotonic() - start_time):.0f}"
    options = ["--workload", "create", "--seconds", os.environ.get("DURATION", "2"), "--threads", 4, "--no-verify"]
    with start_bench(cluster, *options, "--workers", 64, "--file-size", "128K" if case == "m" else "1M-4M") as large:
        if case != "i":
            start_together(large)
            return f"{large.collect_report()['write_mb_per_second']:.0f}"
        with start_bench(cluster, *options, "--workers", 512, "--rate", 2000) as small:
            start_together(small, large)
            seconds = [second["latency"]["overall"] for second in small.collect_report()["timeline"]]
            quantiles = " ".join(f"{second['p50_ms']:.1f}/{second['p99_ms']:.0f}" for second in seconds[:3])
            return f"{large.collect_report()['write_mb_per_second']:.0f} {quantiles}"


def main() -> None:
    for argument in sys.argv[2:]:
        case, _, switch_list = argument.partition(":")
        if case == "l":
            print("limit", round(measure_disk_limit(Path(sys.argv[1]), 1)["three_copies_mb_per_second"]), flush=True)
            continue
        switches = dict(switch.split("=") for switch in switch_list.split(",") if switch)
        os.environ.update(switches)
        with start_cluster(DEFAULT_PROGRAM, Path(sys.argv[1]), 12, int(case == "s")) as cluster:
            before = read_disk_counts()
            figures = measure_case(cluster, case)
            counts = [new - old for old, new in zip(before, read_disk_counts())]
        unit_count = max(1, counts[6] * 512 / 4e6)
        print(argument, figures, f"w{counts[4] / unit_count:.0f} f{counts[15] / unit_count:.1f}", flush=True)
        for name in switches:
            del os.environ[name]


if __name__ == "__main__":
    main()
