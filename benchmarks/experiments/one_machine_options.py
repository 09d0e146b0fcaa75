"""Runs one experiment on a fresh local cluster and prints one line of JSON for each repetition.

Options after `--` go to the load generator, as in: run.py experiment growth --rate 50000 -- --burst-factor 2
"""

import argparse
import json
import os
import sys
from collections.abc import Callable
from pathlib import Path

from experiments import one_machine
from harness.processes import DEFAULT_PROGRAM, Json


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="experiment", required=True)

    def add_experiment(function: Callable[[argparse.Namespace], Json], worker_count: int) -> argparse.ArgumentParser:
        subparser = subparsers.add_parser(function.__name__.removeprefix("run_").replace("_", "-"),
                                          help=function.__doc__,
                                          formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        subparser.set_defaults(function=function)
        subparser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs binary")
        subparser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="parent of the cluster")
        subparser.add_argument("--servers", type=int, default=12, help="initial server count")
        subparser.add_argument("--repetitions", type=int, default=1, help="runs, each on a fresh cluster")
        if worker_count > 0:
            subparser.add_argument("--workers", type=int, default=worker_count, help="workers of hlfs bench")
            subparser.add_argument("--seconds", type=int, default=10, help="duration of each measured period")
        return subparser

    steady = add_experiment(one_machine.run_steady, 512)
    steady.add_argument("--through-mounts", action="store_true", help="run pipeline_load on 4 mounts, not hlfs bench")
    steady.add_argument("--peer-mounts", type=Path, nargs="+", help="run pipeline_load on these mounts instead")
    steady.add_argument("--peer-pids", type=int, nargs="+", default=[], help="the processes that serve --peer-mounts")
    growth = add_experiment(one_machine.run_growth, 1024)
    mount_growth = add_experiment(one_machine.run_mount_growth, 256)
    for subparser in (growth, mount_growth):
        subparser.add_argument("--rate", type=float, default=20000, help="operations per second; 0 is idle in growth")
        subparser.add_argument("--warmup", type=int, default=11,
                               help="seconds of load before the steady period; unlinked files are deleted after 10")
        subparser.add_argument("--added-servers", type=int, default=4, help="servers to add")
        subparser.add_argument("--preload", type=int, default=200000, help="files in the archive")
    for subparser in (steady, mount_growth):
        subparser.add_argument("--pipeline-load", type=Path, default=DEFAULT_PROGRAM.with_name("pipeline_load"),
                               help="the load generator for mounts")
    growth.add_argument("--settle", type=float, default=0,
                        help="seconds between the preload and the load, for a disk whose write cache the preload fills")
    growth.add_argument("--measure-disk", action="store_true", help="measure the limits of the disk afterwards")
    growth.add_argument("--preload-size", default="4K", help="size of an archived file, such as 1M-4M")
    growth.add_argument("--bulk-delete", type=int, default=0, help="files that a second process deletes meanwhile")
    growth.add_argument("--bulk-delete-rate", type=float, default=0, help="unlinks per second; 0 is a closed loop")
    data = add_experiment(one_machine.run_data, 64)
    data.add_argument("--preload", type=int, default=1024, help="files of the read-only run")
    interference = add_experiment(one_machine.run_interference, 64)
    interference.add_argument("--rate", type=float, default=2000, help="4 KiB creates per second")
    add_experiment(one_machine.run_stream, 0).add_argument("--gib", type=float, default=10, help="file size")
    skew = add_experiment(one_machine.run_skew, 128)
    skew.add_argument("--count", type=int, default=1000000, help="entries of the directory")
    for function in (one_machine.run_links, one_machine.run_link_move, one_machine.run_directory_handoff):
        skewed = add_experiment(function, 512)
        skewed.add_argument("--count", type=int, default=1000000, help="links of the file, or entries of the directory")
        skewed.add_argument("--rate", type=float, default=1500, help="operations per second")
    failover = add_experiment(one_machine.run_failover, 512)
    failover.add_argument("--killed-server", type=int, default=5, help="the server that gets SIGKILL")
    return parser


def main() -> None:
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = build_parser().parse_args(sys.argv[1:separator_index])
    arguments.load_options = sys.argv[separator_index + 1:]
    for _ in range(arguments.repetitions):
        result = {"arguments": sys.argv[1:], "core_count": len(os.sched_getaffinity(0))} | arguments.function(arguments)
        print(json.dumps(result), flush=True)
