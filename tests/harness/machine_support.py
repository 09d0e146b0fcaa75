"""Servers on separate loopback hosts, which are stopped, emptied and joined one by one."""
import contextlib
import os
import re
import shutil
import socket
import subprocess

import pytest

from local_cluster import HLFS_BINARY, LocalCluster, import_hlfs, run_hlfs, wait_until


def drop_down_voters(cluster, server_id):
    """Starts a move from five to three voters, and returns once the groups of `server_id` have removed the two voters
    that are down. Only such a group continues after a third failure."""
    cluster.run("cluster", "set", "--voters", 3)
    wait_until(lambda: not re.search("of its [45] voters|changing its voters|no leader",
                                     cluster.run("server", "ok-to-stop", server_id, check=False).stderr))


class Machines(LocalCluster, contextlib.ExitStack):
    """The configuration files list all `machine_count` addresses. The end of the context kills the servers."""

    def __init__(self, directory, machine_count):
        LocalCluster.__init__(self, directory)
        contextlib.ExitStack.__init__(self)
        self.addresses = [f"127.0.1.{index + 1}:7460" for index in range(machine_count)]
        self.processes = {}
        run_hlfs("cluster", "init", directory, *self.addresses)

    def get_witness_directory(self, index):
        return self.directory / "witness" / str(index)

    def launch_machine(self, index, *options):
        for directory in (self.get_data_directory(index), self.get_witness_directory(index)):
            directory.mkdir(parents=True, exist_ok=True)
        self.processes[index] = self.enter_context(subprocess.Popen([
            HLFS_BINARY, "--config", self.directory / "server.conf", "server", "run", "--no-busy-polling",
            "--data-directory", self.get_data_directory(index),
            "--witness-directory", self.get_witness_directory(index),
            *(options or ("--listen", self.addresses[index]))]))
        self.callback(self.processes[index].kill)
        return self.processes[index]

    def is_listening(self, index):
        host, port = self.addresses[index].split(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    def start_machines(self, *indexes):
        for index in indexes:
            self.launch_machine(index)
        wait_until(lambda: all(self.is_listening(index) for index in indexes))

    def kill_machines(self, *indexes):
        for index in indexes:
            self.processes[index].kill()
        for index in indexes:
            self.processes.pop(index).wait()

    def exclude_machines(self, *indexes):
        """Stops the servers, which must be members of all groups, and returns once every group has excluded them."""
        def are_excluded():
            status = self.run_json("status")
            return all(status["servers"][index]["excluded_replica_count"] > len(status["shards"]) for index in indexes)

        for index in indexes:
            self.processes[index].terminate()
        for index in indexes:
            self.processes.pop(index).wait()
        wait_until(are_excluded, description=f"the exclusion of servers {indexes}")

    def exclude_third_machine(self, index):
        """Leaves two of five voters. Requires that two servers are down."""
        drop_down_voters(self, index)
        self.exclude_machines(index)
        self.run("cluster", "set", "--voters", 5)

    def reinstall_machines(self, *indexes):
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))
            shutil.rmtree(self.get_witness_directory(index))

    def create_cluster(self, *indexes, options=()):
        self.start_machines(*indexes)
        self.run("cluster", "create", "--shards-per-server", 2, *options, *(self.addresses[index] for index in indexes))
        self.wait_until_healthy()

    def join_machines(self, *indexes):
        self.start_machines(*(index for index in indexes if index not in self.processes))
        self.run("cluster", "join", *(self.addresses[index] for index in indexes))

    def remove_servers(self, *server_ids):
        self.run("server", "remove", *server_ids)
        self.wait_for_rebalance()

    def list_server_ids(self):
        return [server["id"] for server in self.run_json("status")["servers"]]

    def write_config(self, *indexes):
        """Returns an administrator's configuration file with only these machines' addresses."""
        lines = [line for line in self.admin_config.read_text().splitlines() if not line.startswith("address")]
        path = self.directory / "selected.conf"
        path.touch(0o600)
        path.write_text("\n".join([*lines, *(f"address = {self.addresses[index]}" for index in indexes), ""]))
        return path

    def write_files(self, directory, file_count=30):
        """Returns the contents by path."""
        contents = {f"{directory}/file{index}": os.urandom(70_000) for index in range(file_count)}
        with import_hlfs().Client(self.write_config(*self.processes)) as client:
            client.mkdir(directory)
            for path, content in contents.items():
                client.write_bytes(path, content)
        return contents

    def verify_files(self, contents, *seed_indexes):
        with import_hlfs().Client(self.write_config(*(seed_indexes or self.processes))) as client:
            assert [path for path, content in contents.items() if client.read_bytes(path) != content] == []


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path / "cluster", 7) as cluster:
        yield cluster
