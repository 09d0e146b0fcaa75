"""Measures the peak throughput of servers that each have their own processors. Prints one line of JSON per run."""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from harness.load import UNLIMITED_SECONDS, start_load
from harness.processes import DEFAULT_PROGRAM, Json, start_process
from local_cluster import Cluster


def pin_command(processors: Sequence[int], *command: object) -> list[object]:
    return ["taskset", "--cpu-list", ",".join(map(str, processors)), *command]


def get_thread_seconds(servers: Sequence[subprocess.Popen[bytes]]) -> dict[str, float]:
    """Returns the CPU time of the running threads by name."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for server in servers:
        for thread in Path(f"/proc/{server.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = "event-loop" if thread.name == str(server.pid) else (thread / "comm").read_text().strip()
                seconds[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def measure_peak(arguments: argparse.Namespace, core_count: int, directory: Path) -> Json:
    processors = sorted(os.sched_getaffinity(0))
    stride = max(arguments.cores)
    addresses = [f"127.0.0.1:{arguments.first_port + index}" for index in range(arguments.servers)]
    cluster = Cluster(directory / "keys/admin.conf", arguments.program)
    cluster.run("cluster", "init", directory / "keys", *addresses)
    server_options = ["--protocol-threads", arguments.protocol_threads] if arguments.protocol_threads else []
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(start_process(pin_command(
            processors[index * stride:][:core_count], arguments.program, "--config", directory / "keys/server.conf",
            "server", "run", "--listen", address, "--data-directory", directory / str(index),
            *server_options), stderr=stack.enter_context(open(directory / f"{index}.log", "wb"))))
            for index, address in enumerate(addresses)]
        cluster.run("cluster", "create", "--shards-per-server", arguments.shards_per_server, *addresses)
        load_processors = processors[arguments.servers * stride:]
        with start_load(pin_command(load_processors, *cluster.get_command_prefix(), "bench", "--json", "--workers",
                                    arguments.workers, "--threads", len(load_processors), "--seconds",
                                    UNLIMITED_SECONDS, *arguments.load_options)) as load:
            load.wait_until_ready()
            initial_seconds = get_thread_seconds(servers)
            load.measure_for(arguments.seconds)
            final_seconds = get_thread_seconds(servers)
            report = load.collect_report()
    return {"core_count": core_count,
            "operations_per_second_per_server": round(report["operations_per_second"] / arguments.servers),
            "p99_ms": report["latency"]["overall"]["p99_ms"],
            "load_cores": round(report["load_cpu_seconds"] / arguments.seconds, 1),
            "server_cores": {name: round((seconds - initial_seconds[name]) / arguments.seconds / arguments.servers, 2)
                             for name, seconds in sorted(final_seconds.items())}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cores", type=int, nargs="+", default=[2, 8], help="of each server, for one run each")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--shards-per-server", type=int, default=8)
    parser.add_argument("--workers", type=int, default=1536, help="of `hlfs bench`, in a closed loop")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--first-port", type=int, default=17460)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="the parent of the temporary data")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs program")
    parser.add_argument("--protocol-threads", type=int, help="of each server")
    parser.add_argument("load_options", nargs="*", help="after --, for `hlfs bench`")
    arguments = parser.parse_args()
    if arguments.servers * max(arguments.cores) >= len(os.sched_getaffinity(0)):
        parser.error(f"--servers {arguments.servers} with --cores {max(arguments.cores)} leave none for the load")
    for core_count in arguments.cores:
        with tempfile.TemporaryDirectory(prefix="hlfs-", dir=arguments.directory) as directory:
            print(json.dumps(measure_peak(arguments, core_count, Path(directory))), flush=True)
