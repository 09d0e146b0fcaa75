"""A cluster whose servers are started with `server run`, as on separate machines, each on its own tmpfs."""
import contextlib
import socket
import subprocess

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import LocalCluster, run_hlfs


def reserve_address(stack):
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


class SeparateServers(LocalCluster, contextlib.ExitStack):
    """The end of the context kills the servers and unmounts their disks."""

    def __init__(self, directory, server_count):
        LocalCluster.__init__(self, directory)
        contextlib.ExitStack.__init__(self)
        self.addresses = [reserve_address(self) for _ in range(server_count)]
        run_hlfs("cluster", "init", directory, *self.addresses)
        (directory / "log").mkdir()
        for server_id in range(server_count):
            self.get_data_directory(server_id).mkdir(parents=True)

    def __exit__(self, exception_type, *details):
        if exception_type not in (None, pytest.xfail.Exception):
            print(self.format_diagnostics())
        self.instances.discard(self)
        return contextlib.ExitStack.__exit__(self, exception_type, *details)

    def mount_disk(self, server_id, options="size=256m"):
        directory = self.get_data_directory(server_id)
        skip_unless_command_succeeds("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory)
        self.callback(subprocess.run, ["umount", "--quiet", "--lazy", directory])

    def unmount_disk(self, server_id):
        subprocess.run(["umount", "--lazy", self.get_data_directory(server_id)], check=True)

    def start_server(self, server_id, *wrapper_command):
        process = self.enter_context(super().start_server(server_id, *wrapper_command))
        self.callback(process.kill)
        return process

    def create_cluster(self, disk_options, *wrapper_command, create_options=()):
        """Forms a cluster of one server for each element of `disk_options`, and returns the processes."""
        processes = []
        for server_id, options in enumerate(disk_options):
            self.mount_disk(server_id, options)
            processes.append(self.start_server(server_id, *wrapper_command))
        self.run("cluster", "create", *self.addresses[:len(processes)], *create_options)
        self.wait_until_healthy()
        return processes

    def read_log(self, server_id):
        return (self.directory / "log" / f"server-{server_id}.log").read_text()
