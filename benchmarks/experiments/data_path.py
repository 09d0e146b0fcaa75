"""Runs the experiments with large files and prints one line of figures for each. Rates are MB/s, latencies ms."""

import argparse
import json
from pathlib import Path

from experiments.one_machine_options import build_parser
from harness.processes import DEFAULT_PROGRAM, Json, start_cluster
from workloads.mount_reads import measure_mount_reads

CASES = ["data", "interference", "stream", "mount-reads", "idle-migration", "loaded-migration"]


def get_quantiles(report: Json) -> list[float]:
    return [report["latency"]["metadata"][key] for key in ("p50_ms", "p99_ms")]


def measure_case(case: str, options: argparse.Namespace) -> Json:
    def run_experiment(*words: object) -> Json:
        arguments = build_parser().parse_args([*map(str, words), "--program", str(options.program)])
        arguments.load_options = ["--no-verify"] if case in ("data", "interference") else []
        return arguments.function(arguments)

    if case == "data":
        result = run_experiment("data", "--seconds", options.seconds, "--preload", 512)
        return result["disk"] | {"write": result["write"]["write_mb_per_second"],
                                 "read": result["read"]["read_mb_per_second"]}
    if case == "interference":
        result = run_experiment("interference", "--seconds", options.seconds)
        return {"alone_p50_p99": get_quantiles(result["alone"]), "write": result["write"]["write_mb_per_second"],
                "beside_writes_p50_p99": get_quantiles(result["beside_writes"])}
    if case == "stream":
        result = run_experiment("stream", "--gib", options.gib)
        return {"limit": result["disk"]["three_copies_mb_per_second"], "write": result["write_mb_per_second"],
                "sustained_limit": result["disk"]["sustained_mb_per_second"], "read": result["read_mb_per_second"],
                "mount_peak_mib": [size >> 20 for size in result["mount_peak_bytes"]]}
    if case == "mount-reads":
        if options.peer_mounts:
            return {"peer_read": measure_mount_reads(options.peer_mounts, options.read_files)}
        with start_cluster(options.program, Path("/var/tmp"), server_count=12, mount_count=4) as cluster:
            return {"read": measure_mount_reads(cluster.list_mounts(), options.read_files)}
    result = run_experiment("growth", "--rate", options.rate if case == "loaded-migration" else 0, "--workers", 128,
                            "--seconds", 3, "--preload", options.archive_files, "--preload-size", "1M-4M",
                            "--settle", options.settle)
    figures = {key: result["migration"][key] for key in ("seconds", "mb_per_second", "middle_mb_per_second")}
    return figures | {f"{key}_p50_p99": get_quantiles(result[key]) for key in ("before", "during") if key in result}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, help="the experiments to run")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs binary")
    parser.add_argument("--seconds", type=int, default=5, help="duration of each write and read run")
    parser.add_argument("--gib", type=float, default=10, help="size of the streamed file")
    parser.add_argument("--read-files", type=int, default=768, help="files of 1-4 MiB for mount-reads")
    parser.add_argument("--peer-mounts", type=Path, nargs="+", help="run mount-reads on these mounts instead of hlfs")
    parser.add_argument("--archive-files", type=int, default=3072, help="files of 1-4 MiB before a migration")
    parser.add_argument("--settle", type=float, default=30, help="seconds between the preload and a migration")
    parser.add_argument("--rate", type=float, default=10000, help="operations per second during loaded-migration")
    options = parser.parse_args()
    for case in options.cases:
        figures = {key: round(value, 1) if isinstance(value, float) else value
                   for key, value in measure_case(case, options).items()}
        print(case, json.dumps(figures), flush=True)
