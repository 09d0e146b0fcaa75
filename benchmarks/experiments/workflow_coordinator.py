"""Forms a cluster of the machines that run run.py workflow-machine, grows it under their load, and ends the load."""

import argparse
import contextlib
import json
import sys
import tempfile
import time
from pathlib import Path

from harness import gluster_peer
from harness.load import sleep_until_next_second
from harness.processes import DEFAULT_PROGRAM, Json, list_server_addresses, start_mount
from local_cluster import Cluster, wait_until

# Each sample opens a connection to every server.
SAMPLE_SECONDS = 1.5
MARKER_POLL_SECONDS = 0.25
# The window of a rebuild omits the failover.
FAILOVER_SECONDS = 10


class HlfsCluster(Cluster):
    """Has the methods of GlusterVolume."""

    def create_cluster(self, servers: list[str]) -> None:
        self.run("cluster", "create", *servers)

    def join_servers(self, servers: list[str]) -> None:
        self.run("cluster", "join", *servers)


AnyCluster = HlfsCluster | gluster_peer.GlusterVolume


def add_schedule_options(parser: argparse.ArgumentParser) -> list[argparse.Action]:
    return [parser.add_argument("--servers-per-machine", type=int, default=1, help="on consecutive ports"),
            parser.add_argument("--warmup-seconds", type=int, default=15, help="load before the steady window"),
            parser.add_argument("--steady-seconds", type=int, default=30),
            parser.add_argument("--move-seconds", type=int, default=1800, help="end the run even if files still move"),
            parser.add_argument("--timeout", type=int, default=1800, help="seconds for each phase of workflow_load")]


def follow_rebalance(cluster: AnyCluster, deadline: float) -> list[Json]:
    """Returns samples of `rebalance status`, each with its `unix_time`, until it is idle or until `deadline`."""
    samples: list[Json] = []
    while True:
        samples.append(cluster.query_rebalance() | {"unix_time": time.time()})
        if samples[-1]["state"] == "idle" or time.time() >= deadline:
            return samples
        time.sleep(SAMPLE_SECONDS)


def wait_for_recovery(cluster: HlfsCluster, arguments: argparse.Namespace) -> None:
    if arguments.lost_server is not None:
        cluster.run("server", "remove", arguments.lost_server)
    time.sleep(arguments.fault_seconds)
    follow_rebalance(cluster, time.time() + arguments.move_seconds)
    cluster.run("status", "--wait", arguments.move_seconds)


def count_leader_timeouts(cluster: Cluster) -> int:
    return int(cluster.run_json("events", "raft.")["events"].get("raft.leader_timed_out", 0))


def run_schedule(cluster: AnyCluster, control_directory: Path, arguments: argparse.Namespace) -> None:
    def wait_for_marker(name: str) -> float:
        wait_until((control_directory / name).exists, arguments.timeout, f"workflow_load's marker {name!r}",
                   MARKER_POLL_SECONDS)
        print(time.strftime("%T"), name, file=sys.stderr)
        return time.time()

    schedule: Json = {"new_servers": arguments.new_servers}
    for name in ("created", "preloaded", "started"):
        schedule[f"{name}_time"] = wait_for_marker(name)
    counts_timeouts = not arguments.fault_seconds
    if counts_timeouts and isinstance(cluster, Cluster):
        schedule["leader_timeout_count"] = -count_leader_timeouts(cluster)
    time.sleep(arguments.warmup_seconds)
    schedule["steady_time"] = sleep_until_next_second()
    schedule["join_time"] = schedule["end_time"] = schedule["steady_time"] + arguments.steady_seconds
    time.sleep(arguments.steady_seconds)
    if arguments.new_servers:
        cluster.join_servers(list_server_addresses(arguments.new_servers, arguments.servers_per_machine))
        schedule["rebalance"] = follow_rebalance(cluster, schedule["join_time"] + arguments.move_seconds)
        schedule["end_time"] = sleep_until_next_second()
    elif arguments.fault_seconds and isinstance(cluster, Cluster):
        schedule["fault_time"] = schedule["join_time"] + (0 if arguments.lost_server is None else FAILOVER_SECONDS)
        wait_for_recovery(cluster, arguments)
        schedule["end_time"] = sleep_until_next_second()
    if counts_timeouts and isinstance(cluster, Cluster):
        schedule["leader_timeout_count"] += count_leader_timeouts(cluster)
    (arguments.output_directory / "schedule.jsonl").write_text(json.dumps({"schedule": schedule}) + "\n")
    (control_directory / "stop").touch()
    wait_for_marker("measured")
    wait_for_marker("verified")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    system = parser.add_mutually_exclusive_group(required=True)
    system.add_argument("--config", type=Path, help="the administrator's configuration file")
    system.add_argument("--gluster", action="store_true", help="the machines run GlusterFS")
    parser.add_argument("--fault-seconds", type=int, default=0,
                        help="instead of a growth, measure this long and until the cluster is healthy")
    parser.add_argument("--lost-server", type=int, help="with --fault-seconds: the id of a server to remove")
    parser.add_argument("--servers", nargs="+", required=True, help="addresses")
    parser.add_argument("--new-servers", nargs="*", default=[], help="addresses")
    parser.add_argument("--output-directory", type=Path, required=True, help="receives schedule.jsonl")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    add_schedule_options(parser)
    arguments = parser.parse_args()
    if arguments.fault_seconds and (arguments.gluster or arguments.new_servers):
        parser.error("--fault-seconds excludes --gluster and --new-servers")
    if arguments.gluster and arguments.servers_per_machine != 1:
        parser.error("--gluster excludes --servers-per-machine")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="hlfs-") as directory, contextlib.ExitStack() as stack:
        mount = Path(directory, "mount")
        if arguments.gluster:
            stack.enter_context(gluster_peer.start_daemon(Path(directory)))
            cluster: AnyCluster = gluster_peer.GlusterVolume(
                Path(directory), [len(arguments.servers), len(arguments.new_servers)])
        else:
            cluster = HlfsCluster(arguments.config, arguments.program)
        cluster.create_cluster(list_server_addresses(arguments.servers, arguments.servers_per_machine))
        stack.enter_context(gluster_peer.start_mount(arguments.servers[0], mount) if arguments.gluster
                            else start_mount(arguments.program, arguments.config, mount))
        if arguments.gluster:
            (mount / gluster_peer.READY_MARKER).touch()
        run_schedule(cluster, mount / "workflow/control", arguments)
