"""Runs the workflow benchmark on this machine while the cluster grows, and prints its report. Needs root."""

import argparse
import contextlib
import tempfile
from pathlib import Path

from experiments.workflow_coordinator import add_schedule_options
from harness.limited_network import INTERFACE, create_hosts
from harness.processes import DEFAULT_PROGRAM, ExperimentError, start_process
from local_cluster import Cluster, wait_until
from reports.workflow_report import print_report
from reports.workflow_results import read_results

ENTRY_POINT = Path(__file__).parents[1] / "run.py"
UNLIMITED_SECONDS = 1_000_000


def run_growth(arguments: argparse.Namespace, directory: Path, output_directory: Path,
               schedule_options: list[str]) -> None:
    server_count = arguments.servers + arguments.new_servers
    with create_hosts(server_count + arguments.clients + 1) as (*hosts, admin_host), contextlib.ExitStack() as stack:
        addresses = [host.address for host in hosts]
        old_addresses, new_addresses = addresses[:arguments.servers], addresses[arguments.servers:server_count]
        keys = directory / "keys"
        Cluster(keys / "admin.conf", arguments.program).run("cluster", "init", keys, *old_addresses)
        common_options = ["--program", arguments.program, "--output-directory", output_directory]
        machines = []
        for index, host in enumerate(hosts):
            if arguments.link_mbit:
                host.limit_link(arguments.link_mbit)
            server_options = ["--server-config", keys / "server.conf", "--servers", arguments.servers_per_machine]
            role_options = server_options if index < server_count else [
                "--client-config", keys / "client.conf", "--mounts", arguments.mounts_per_client, "--",
                "--process-index", index - server_count, "--process-count", arguments.clients,
                "--rate", arguments.rate / arguments.clients, "--workers", arguments.workers // arguments.clients,
                "--preload-mb", arguments.preload_mb // arguments.clients, "--seconds", UNLIMITED_SECONDS,
                *arguments.load_options]
            with open(output_directory / f"{host.address}.log", "wb") as log:
                machines.append(stack.enter_context(start_process(
                    [*host.command_prefix, ENTRY_POINT, "workflow-machine", *common_options, "--hosts",
                     *addresses, "--address", host.address, "--interface", INTERFACE, "--directory", directory,
                     "--tool-directory", arguments.tool_directory, *role_options], log, log, stop_seconds=300)))
        coordinator = stack.enter_context(start_process(
            [*admin_host.command_prefix, ENTRY_POINT, "workflow-coordinator", *common_options, "--config",
             keys / "admin.conf", "--servers", *old_addresses, "--new-servers", *new_addresses, *schedule_options],
            stop_seconds=300))
        wait_until(lambda: any(process.poll() is not None for process in [coordinator, *machines]), UNLIMITED_SECONDS,
                   "the run")
        for address, machine in zip(addresses, machines):
            if machine.poll() is not None:
                log_text = (output_directory / f"{address}.log").read_text(errors="replace")
                raise ExperimentError(f"machine {address} exited with status {machine.returncode}:\n{log_text[-2000:]}")
        if coordinator.returncode != 0:
            raise ExperimentError(f"run.py workflow-coordinator exited with status {coordinator.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--servers", type=int, default=9, help="hosts with servers before the growth")
    parser.add_argument("--new-servers", type=int, default=3, help="0 measures only the steady state")
    parser.add_argument("--clients", type=int, default=9, help="hosts with mounts and one workflow_load each")
    parser.add_argument("--mounts-per-client", type=int, default=1, help="shared evenly by its workers")
    parser.add_argument("--workers", type=int, default=225, help="of all clients")
    parser.add_argument("--rate", type=float, default=1500, help="system calls per second of all clients")
    parser.add_argument("--preload-mb", type=int, default=1500, help="archived files of all clients")
    parser.add_argument("--link-mbit", type=float, default=500, help="of each host in each direction; 0 is unlimited")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="the parent of the temporary data")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the results and logs")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the hlfs program")
    parser.add_argument("--tool-directory", type=Path, default=DEFAULT_PROGRAM.parent,
                        help="contains workflow_load and echo_probe")
    parser.add_argument("--json", action="store_true", help="print all figures as JSON")
    schedule_actions = add_schedule_options(parser)
    parser.add_argument("load_options", nargs="*", help="after --, for workflow_load")
    arguments = parser.parse_args()
    if arguments.clients < 1 or arguments.workers % arguments.clients != 0:
        parser.error(f"--clients {arguments.clients} must be positive and divide --workers {arguments.workers}")
    schedule_options = [f"{action.option_strings[0]}={getattr(arguments, action.dest)}" for action in schedule_actions]
    with tempfile.TemporaryDirectory(prefix="hlfs-", dir=arguments.directory) as directory:
        output_directory = arguments.output_directory or Path(directory, "output")
        output_directory.mkdir()
        run_growth(arguments, Path(directory), output_directory, schedule_options)
        print_report(read_results([output_directory]), arguments.link_mbit / 8 or None, arguments.json)
