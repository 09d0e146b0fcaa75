"""Kills one server on rate-limited links under an open loop, times its rebuild, and prints JSON. Needs root."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness.limited_network import INTERFACE, Host, create_hosts, get_interface_bytes
from harness.load import UNLIMITED_SECONDS, sleep_until_next_second, start_bench, summarize_window
from harness.processes import DEFAULT_PROGRAM, Json, start_process
from local_cluster import LocalCluster, wait_until

PARENT_COUNT = 1000
STEADY_SECONDS = 5
# The election and the recovery of the clients belong to the failover, not to the rebuild.
FAILOVER_SECONDS = 4
REBUILD_TIMEOUT_SECONDS = 3600
# A source or destination transfers at least this fraction of the bytes of the busiest one.
PARTICIPATION_THRESHOLD = 0.15


def create_archive(cluster: LocalCluster, file_count: int, file_bytes: int) -> None:
    """Gives each file its own directory. Fewer, larger directories would fill the shards unevenly."""
    content = os.urandom(file_bytes)
    for index in range(file_count):
        directory = cluster.directory.parent / f"archive/{index % PARENT_COUNT}/{index}"
        directory.mkdir(parents=True)
        (directory / "file").write_bytes(content)
    cluster.run("put", "-r", cluster.directory.parent / "archive", "/archive")
    shutil.rmtree(cluster.directory.parent / "archive")


def count_participants(byte_counts: list[int]) -> int:
    extra_counts = [count - min(byte_counts) for count in byte_counts]
    return sum(count >= PARTICIPATION_THRESHOLD * max(extra_counts) for count in extra_counts)


def list_problem_codes(cluster: LocalCluster) -> list[str]:
    return [problem["code"] for problem in cluster.run_json("status")["problems"]]


def measure_rebuild(cluster: LocalCluster, survivors: list[Host], lost_id: int) -> Json:
    """Ends once every group has three replicas again."""
    # Moves for balance can follow the rebuild. Release 0.1.0 excludes no replica, and has no such later moves.
    problem_code = "REPLICA_EXCLUDED" if "REPLICA_EXCLUDED" in list_problem_codes(cluster) else "REPLICA_MOVING"
    initial_bytes = [get_interface_bytes(INTERFACE, host.process_id) for host in survivors]
    start_time = sleep_until_next_second()
    cluster.run("cluster", "recover", lost_id, "--accept-data-loss")
    wait_until(lambda: problem_code not in list_problem_codes(cluster), REBUILD_TIMEOUT_SECONDS, "the rebuild", 0.3)
    result: Json = {"start_time": start_time, "rebuild_seconds": time.time() - start_time}
    final_bytes = [get_interface_bytes(INTERFACE, host.process_id) for host in survivors]
    for direction, role in enumerate(("destination", "source")):
        byte_counts = [final[direction] - initial[direction] for initial, final in zip(initial_bytes, final_bytes)]
        result |= {f"{role}_count": count_participants(byte_counts), f"busiest_{role}_mb": max(byte_counts) / 1e6}
    return result


def run_experiment(arguments: argparse.Namespace, directory: Path) -> Json:
    with create_hosts(arguments.servers + 1) as (*hosts, client_host), contextlib.ExitStack() as stack:
        cluster = LocalCluster(directory / "cluster", arguments.program)
        cluster.get_command_prefix()[:0] = client_host.command_prefix
        addresses = [host.address for host in hosts]
        cluster.run("cluster", "init", cluster.directory, *addresses)
        log = stack.enter_context(open(directory / "servers.log", "wb"))
        servers: list[subprocess.Popen[bytes]] = [stack.enter_context(start_process(
            [*host.command_prefix, arguments.program, "--config", cluster.directory / "server.conf", "server", "run",
             "--listen", host.address, "--data-directory", directory / host.address], log, log, stop_seconds=0.01))
            for host in hosts]
        shard_options = ["--shards-per-server", arguments.shards_per_server] if arguments.shards_per_server else []
        cluster.run("cluster", "create", *addresses, *shard_options)
        create_archive(cluster, arguments.preload, arguments.preload_kib << 10)
        load = stack.enter_context(start_bench(
            cluster, "--seconds", UNLIMITED_SECONDS, "--threads", 2, "--rate", arguments.rate))
        load.wait_until_ready()
        cluster.run("rebalance", "wait")
        data_bytes = cluster.run_json("status")["servers"][arguments.lost_server]["data_bytes"]
        for host in hosts:
            host.limit_link(arguments.link_mbit)
        load.start_measurement()
        steady_time = sleep_until_next_second() + 1
        time.sleep(1 + STEADY_SECONDS)
        servers[arguments.lost_server].kill()
        time.sleep(FAILOVER_SECONDS)
        del hosts[arguments.lost_server]
        result = measure_rebuild(cluster, hosts, arguments.lost_server)
        load.stop_measurement()
        load.collect_report()
        start_time = result.pop("start_time")
        for name, window in {"steady": (steady_time, steady_time + STEADY_SECONDS - 1),
                             "rebuild": (start_time, start_time + result["rebuild_seconds"])}.items():
            result[f"{name}_p99_ms"] = summarize_window(cluster, load, *window)["latency"]["overall"]["p99_ms"]
        cluster.check_file_system()
    return result | {"lost_server_data_mb": data_bytes / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--servers", type=int, default=48, help="before the loss")
    parser.add_argument("--shards-per-server", type=int, help="otherwise the default of the program")
    parser.add_argument("--lost-server", type=int, default=5, help="its id")
    parser.add_argument("--preload", type=int, default=24000, help="files in the archive")
    parser.add_argument("--preload-kib", type=int, default=128, help="size of an archived file")
    parser.add_argument("--rate", type=float, default=500, help="operations per second")
    parser.add_argument("--link-mbit", type=float, default=25, help="of each server in each direction")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="the parent of the temporary data")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs program")
    arguments = parser.parse_args()
    if not 0 <= arguments.lost_server < arguments.servers:
        parser.error(f"--lost-server {arguments.lost_server} is not between 0 and {arguments.servers - 1}")
    with tempfile.TemporaryDirectory(prefix="hlfs-", dir=arguments.directory) as directory:
        print(json.dumps(run_experiment(arguments, Path(directory))))
