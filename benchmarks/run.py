#!/usr/bin/python3 -B
"""Runs a benchmark of hlfs. `run.py COMMAND --help` lists its options."""

import argparse
import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/harness"))
from harness.processes import run_main  # noqa: E402
from local_cluster import Cluster  # noqa: E402

# The module and the description of each command. A module is imported only for its command, because some need
# matplotlib or the built Python package.
COMMANDS = {
    "demo": ("experiments.demo", "grows a cluster under load, and kills a server meanwhile"),
    "workflow-growth": ("experiments.workflow_growth", "the workflow benchmark on this machine"),
    "workflow-machine": ("experiments.workflow_machine", "one machine's part of the workflow benchmark"),
    "workflow-coordinator": ("experiments.workflow_coordinator", "forms and grows the cluster of those machines"),
    "workflow-report": ("reports.workflow_report", "the figures of a run of the workflow benchmark"),
    "experiment": ("experiments.one_machine_options", "throughput, growth, skew and failover of a local cluster"),
    "data-path": ("experiments.data_path", "the experiments with large files"),
    "core-scaling": ("experiments.core_scaling", "throughput by the number of processors"),
    "server-loss": ("experiments.server_loss", "the rebuild of a lost server on limited links"),
    "hard-disks": ("experiments.hard_disks", "blobs on emulated hard disks"),
    "overload": ("experiments.overload", "goodput before, during and after an overload"),
    "shard-stalls": ("workloads.shard_stalls", "the latency of each shard of a mounted cluster"),
    "time-interfaces": ("workloads.interfaces", "the file commands, the Python package and fsspec"),
    "machine-limits": ("components.machine_limits", "the limits of the network and a disk"),
    "summarize-results": ("reports.summarize_results", "the main figures of each result of `experiment`"),
    "plot-growth": ("reports.plot_growth", "plots a result of `experiment growth`"),
}


def main() -> None:
    command_list = "".join(f"\n  {name:<22}{description}" for name, (_, description) in COMMANDS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"commands:{command_list}",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=COMMANDS, metavar="COMMAND")
    command = parser.parse_args(sys.argv[1:2]).command
    sys.argv[:2] = [f"{parser.prog} {command}"]
    Cluster.command_timeout_seconds = None  # A command's duration grows with the size of the benchmark.
    importlib.import_module(COMMANDS[command][0]).main()


if __name__ == "__main__":
    run_main(main)
