"""Unusual paths of a server's data directory."""
import os
import subprocess

import pytest

from local_cluster import HLFS_BINARY, wait_until
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only


def test_server_restarts_with_the_default_data_directory_as_a_blob_directory(tmp_path):
    def start_server():
        """Passes the default directory as the systemd unit does."""
        process = cluster.enter_context(subprocess.Popen([
            HLFS_BINARY, "--config", tmp_path / "server.conf", "server", "run", "--listen", cluster.addresses[0],
            "--default-data-directory", tmp_path / "disk0"]))
        cluster.callback(process.kill)
        return process

    with SeparateServers(tmp_path, 1) as cluster:
        (tmp_path / "disk0").mkdir()
        with open(tmp_path / "server.conf", "a") as config_file:
            config_file.write(f"data_directory = {cluster.get_data_directory(0)}\nblob_directory = {tmp_path}/disk0\n")
        process = start_server()
        cluster.run("cluster", "create", "--shards-per-server", 1, *cluster.addresses)
        cluster.wait_until_healthy()
        process.terminate()
        process.wait()
        process = start_server()
        wait_until(lambda: process.poll() is not None or cluster.run("status", check=False).returncode == 0)
        assert process.returncode is None


def test_status_reports_a_blocked_replica_below_a_path_that_is_not_utf8(tmp_path):
    with SeparateServers(tmp_path / os.fsdecode(b"donn\xe9es"), 1) as cluster:
        cluster.create_cluster(["size=256m"], create_options=["--shards-per-server", 1])
        current_path = cluster.get_data_directory(0) / "replicas/0/rows/1/CURRENT"
        cluster.kill_server(0)
        current_path.unlink()
        cluster.start_server(0)
        wait_until(lambda: "REPLICA_BLOCKED" in cluster.get_problem_codes(), 8, "REPLICA_BLOCKED in the status")
