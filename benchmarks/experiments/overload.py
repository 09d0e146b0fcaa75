#!/usr/bin/env python3
"""Measures goodput, traffic, memory and elections before, during and after an overload. Needs root.

One load generator saturates three servers throughout. In the middle phase a second one multiplies the workers.
"""

import argparse
import contextlib
import json
import math
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.limited_network import INTERFACE, Host, create_hosts, get_interface_bytes
from harness.load import UNLIMITED_SECONDS, start_load
from harness.processes import DEFAULT_PROGRAM, Json, get_peak_memory_bytes
from local_cluster import Cluster

SERVER_COUNT = 3
THREAD_COUNT = 4
WARMUP_SECONDS = 12  # Renamed files start to move after 10 s.
RECOVERY_SECONDS = 5


@dataclass(frozen=True)
class Workload:
    options: str
    worker_count: int  # Enough to saturate the servers.
    goodput_field: str  # Of the report's timeline.
    copy_count: int = 0  # How often each useful byte must cross the network.


WORKLOADS = {
    "write": Workload("--workload create --file-size 1M-4M", 24, "written_bytes", SERVER_COUNT),
    "read": Workload("--workload read --file-size 1M-4M --preload 240 --content-cache-mib 0", 24, "read_bytes", 1),
    "metadata": Workload("--workload pipeline --file-size 100", 512, "success_count"),
}


@contextlib.contextmanager
def start_servers(program: Path, directory: Path, hosts: list[Host],
                  client_host: Host) -> Iterator[tuple[Cluster, list[int]]]:
    """Yields the cluster, whose commands run on `client_host`, and the process ids of its servers."""
    addresses = [f"{host.address}:7000" for host in hosts]
    subprocess.run([program, "cluster", "init", directory / "keys", *addresses], check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster(directory / "keys/admin.conf", program)
    cluster.get_command_prefix()[:0] = client_host.command_prefix
    with contextlib.ExitStack() as stack:
        process_ids = []
        for host, address in zip(hosts, addresses):
            server = stack.enter_context(subprocess.Popen(
                [*host.command_prefix, program, "--config", directory / "keys/server.conf", "server", "run",
                 "--no-busy-polling", "--listen", address, "--data-directory", directory / host.address],
                stderr=subprocess.DEVNULL))
            stack.callback(server.kill)
            process_ids.append(server.pid)
        cluster.run("cluster", "create", *addresses)
        cluster.run("status", "--wait", 60)
        yield cluster, process_ids


def measure_overload(arguments: argparse.Namespace, cluster: Cluster, hosts: list[Host]) -> Json:
    workload = WORKLOADS[arguments.workload]

    def make_command(worker_count: int) -> list[object]:
        # A pipeline worker reads through every client of its thread, so more clients would add lookups and recalls.
        client_count = math.ceil(worker_count / THREAD_COUNT) if workload.copy_count else 2
        return [*cluster.get_command_prefix(), "bench", "--json", *workload.options.split(), "--workers", worker_count,
                "--seconds", UNLIMITED_SECONDS, "--threads", THREAD_COUNT, "--clients-per-thread", client_count,
                "--no-verify"]

    def get_events() -> Counter[str]:
        return Counter(cluster.run_json("events")["events"])

    def measure_move_rate(seconds: int) -> int:
        initial_count = get_events()["move.committed"]
        time.sleep(seconds)
        return round((get_events()["move.committed"] - initial_count) / seconds)

    def count_network_bytes() -> int:
        direction = 1 if arguments.workload == "read" else 0
        return sum(get_interface_bytes(INTERFACE, host.process_id)[direction] for host in hosts)

    added_worker_count = max((arguments.factor - 1) * workload.worker_count, THREAD_COUNT)
    with start_load(make_command(workload.worker_count)) as base, start_load(make_command(added_worker_count)) as added:
        base.wait_until_ready()
        added.wait_until_ready()
        cluster.run("rebalance", "wait", "--timeout", 600)
        for host in hosts if workload.copy_count else []:
            host.limit_link(arguments.link_mbit)
        initial_events = get_events()
        initial_bytes = count_network_bytes()
        base.start_measurement()
        time.sleep(WARMUP_SECONDS)
        move_rates = [measure_move_rate(arguments.seconds)]
        overload_start_time = time.time()
        added.start_measurement()
        move_rates.append(measure_move_rate(2 * arguments.seconds))
        added.stop_measurement()
        overload_end_time = time.time()
        reports = [added.collect_report(allows_problems=True)]
        drained_time = time.time()
        time.sleep(RECOVERY_SECONDS)
        move_rates.append(measure_move_rate(arguments.seconds))
        base.stop_measurement()
        reports.append(base.collect_report(allows_problems=True))
    network_bytes = count_network_bytes() - initial_bytes
    events = get_events() - initial_events
    goodput: Counter[int] = Counter()
    for report in reports:
        goodput.update({interval["unix_second"]: interval[workload.goodput_field] for interval in report["timeline"]})
    required_bytes = workload.copy_count * goodput.total()

    def compute_goodput(start_time: float, seconds: int) -> int:
        return round(statistics.mean(goodput[int(start_time) + offset] for offset in range(seconds)))

    return {
        "unit": f"{workload.goodput_field} per second",
        "before": compute_goodput(overload_start_time - arguments.seconds, arguments.seconds),
        "during": compute_goodput(overload_start_time + 1, 2 * arguments.seconds - 1),
        "after": compute_goodput(drained_time + RECOVERY_SECONDS, arguments.seconds),
        "drain_seconds": round(drained_time - overload_end_time, 1),
        "traffic_ratio": round(network_bytes / required_bytes, 3) if required_bytes else None,
        "moves_per_second": move_rates,
        "election_count": events["raft.election_started"],
        "timeout_count": events["rpc.call_timed_out"],
        "problem_count": sum(report["error_count"] + report["wrong_answer_count"] for report in reports),
        "timeline": [goodput[second] for second in range(min(goodput), max(goodput) + 1)],
        "events": events,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--factor", type=int, default=10, help="multiplies the workers; 1 is the control")
    parser.add_argument("--seconds", type=int, default=10, help="before and after; the overload lasts twice as long")
    parser.add_argument("--link-mbit", type=float, default=500, help="of each server, for write and read")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for the servers' data")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs binary")
    arguments = parser.parse_args()
    if min(arguments.factor, arguments.seconds, arguments.link_mbit) <= 0:
        parser.error("--factor, --seconds and --link-mbit must be positive")
    with (tempfile.TemporaryDirectory(prefix="hlfs-", dir=arguments.directory) as directory,
          create_hosts(SERVER_COUNT + 1) as (client_host, *hosts),
          start_servers(arguments.program, Path(directory), hosts, client_host) as (cluster, process_ids)):
        result = measure_overload(arguments, cluster, hosts)
        memory_bytes = max(map(get_peak_memory_bytes, process_ids))
    print(json.dumps({"server_memory_bytes": memory_bytes, "load_average": round(os.getloadavg()[0], 1), **result}))
