"""One machine's part of the workflow benchmark: a server, mounts with load, or both. Runs until SIGTERM."""

import argparse
import contextlib
import json
import lzma
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness import gluster_peer
from harness.limited_network import get_interface_bytes
from harness.processes import (DEFAULT_PROGRAM, MOUNT_TIMEOUT_SECONDS, ExperimentError, Json, get_cpu_seconds,
                               get_disk_busy_seconds, get_peak_memory_bytes, get_run_queue_seconds,
                               list_server_addresses, start_mount, start_process)
from harness.server_metrics import get_metrics_address, sample_server_metrics
from harness.sync_probe import start_sync_probe
from local_cluster import wait_until

ECHO_PEER_COUNT = 4

Processes = dict[str, list[subprocess.Popen[bytes]]]  # By role.


def select_echo_peers(address: str, hosts: Sequence[str]) -> list[str]:
    index = hosts.index(address)
    others = [*hosts[index + 1:], *hosts[:index]]
    return others[::max(1, len(others) // ECHO_PEER_COUNT)][:ECHO_PEER_COUNT]


def sample_counters(interface: str | None, directory: Path, processes: Processes) -> Json:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + irq + softirq
    sample: Json = {"unix_time": time.time(), "busy_ticks": busy, "kernel_ticks": system + irq + softirq,
                    "steal_ticks": steal, "iowait_ticks": iowait, "idle_ticks": idle,
                    "total_ticks": busy + idle + iowait + steal}
    if (disk_busy_seconds := get_disk_busy_seconds(directory)) is not None:
        sample["disk_busy_seconds"] = disk_busy_seconds
    if interface:
        sample["received_bytes"], sample["sent_bytes"] = get_interface_bytes(interface, os.getpid())
    for role, role_processes in processes.items():
        process_ids = [process.pid for process in role_processes if process.returncode is None]
        if process_ids:
            sample[f"{role}_cpu_seconds"] = get_cpu_seconds(process_ids) / len(process_ids)
            if role in ("server", "mount"):
                sample[f"{role}_peak_bytes"] = max(map(get_peak_memory_bytes, process_ids))
                sample[f"{role}_run_queue_seconds"] = round(get_run_queue_seconds(process_ids) / len(process_ids), 3)
    if "server" in processes:
        sample["metrics"] = sample_server_metrics(len(processes["server"]))
    return sample


def inject_fault(fault: str, directory: Path, processes: Processes, start_server: Callable[[], None]) -> None:
    """Later samples omit the server, because its counters have restarted."""
    (server,) = processes.pop("server")
    server.send_signal(signal.SIGKILL if fault == "loss" else signal.SIGTERM)
    server.wait()
    if fault == "empty-disk":
        (directory / "data").rename(directory / "former-data")
    if fault != "loss":
        start_server()


def run_processes(arguments: argparse.Namespace, directory: Path) -> None:
    processes: Processes = {}
    with contextlib.ExitStack() as stack:
        def start_role(role: str, *command: object) -> None:
            with open(directory / f"{role}.jsonl", "wb") as output:
                processes[role] = [stack.enter_context(start_process(command, output))]

        def start_server(role: str) -> None:
            processes[role] = [stack.enter_context(start_process(
                [arguments.program, "--config", arguments.server_config, "server", "run", "--listen", address,
                 "--metrics", get_metrics_address(index), "--data-directory", directory / "data" / str(index)]))
                for index, address in enumerate(list_server_addresses([arguments.address], arguments.servers))]

        start_role("echo", arguments.tool_directory / "echo_probe", arguments.address,
                   *select_echo_peers(arguments.address, arguments.hosts))
        if arguments.gluster:
            processes["glusterd"] = [stack.enter_context(gluster_peer.start_daemon(directory))]
        elif arguments.server_config:
            start_server("server")
        mounts = [directory / f"mount-{index}" for index in range(arguments.mounts)]
        if arguments.client_config or (arguments.gluster and arguments.load_options):
            processes["mount"] = [stack.enter_context(
                gluster_peer.start_mount(arguments.address, mount) if arguments.gluster
                else start_mount(arguments.program, arguments.client_config, mount)) for mount in mounts]
            if arguments.gluster:
                wait_until(lambda: os.path.exists(mounts[0] / gluster_peer.READY_MARKER), MOUNT_TIMEOUT_SECONDS,
                           "the start of the bricks", 1)
            start_role("load", arguments.tool_directory / "workflow_load", *arguments.load_options, *mounts)
        fault_time = math.inf
        samples = stack.enter_context(open(directory / "samples.jsonl", "w"))
        take_sync_latencies = stack.enter_context(start_sync_probe(directory)) if arguments.server_config else list
        while True:
            for role, role_processes in processes.items():
                for process in role_processes:
                    if process.poll() is not None and (role != "load" or not (directory / "load.jsonl").stat().st_size):
                        raise ExperimentError(f"the {role} process exited with status {process.returncode}")
            if arguments.fault and "server" in processes:
                if fault_time == math.inf and (mounts[0] / "workflow/control/started").exists():
                    fault_time = time.time() + arguments.fault_delay
                if time.time() >= fault_time:
                    inject_fault(arguments.fault, directory, processes, lambda: start_server("restarted_server"))
            sample = sample_counters(arguments.interface, directory, processes) | {"sync_ms": take_sync_latencies()}
            samples.write(json.dumps({"address": arguments.address, "sample": sample}) + "\n")
            time.sleep(1 - time.time() % 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="this machine's entry of --hosts")
    parser.add_argument("--hosts", nargs="+", required=True, help="all machines that run this script")
    parser.add_argument("--output-directory", type=Path, required=True, help="receives ADDRESS.jsonl.xz at the end")
    parser.add_argument("--server-config", type=Path, help="run a server")
    parser.add_argument("--client-config", type=Path, help="run mounts and workflow_load")
    parser.add_argument("--gluster", action="store_true",
                        help="run a GlusterFS server instead, and with load options also mounts and workflow_load")
    parser.add_argument("--fault", choices=["restart", "empty-disk", "loss"], help="of this machine's server")
    parser.add_argument("--fault-delay", type=float, default=46, help="seconds from the start of the load")
    parser.add_argument("--servers", type=int, default=1, help="with --server-config, on consecutive ports")
    parser.add_argument("--mounts", type=int, default=1)
    parser.add_argument("--interface", help="the network interface whose bytes are counted")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="the parent of the temporary data")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--tool-directory", type=Path, default=DEFAULT_PROGRAM.parent,
                        help="contains workflow_load and echo_probe")
    parser.add_argument("load_options", nargs="*", help="after --, for workflow_load")
    arguments = parser.parse_args()
    if arguments.address not in arguments.hosts:
        parser.error(f"--hosts does not contain --address {arguments.address}")
    if arguments.fault and not (arguments.server_config and arguments.client_config and arguments.servers == 1):
        parser.error("--fault needs --server-config, --client-config and --servers 1")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="hlfs-", dir=arguments.directory))
    try:
        run_processes(arguments, directory)
    except KeyboardInterrupt:
        sys.exit(0)
    finally:
        with lzma.open(arguments.output_directory / f"{arguments.address}.jsonl.xz", "wb") as output:
            output.writelines(path.read_bytes() for path in directory.glob("*.jsonl"))
        shutil.rmtree(directory)
