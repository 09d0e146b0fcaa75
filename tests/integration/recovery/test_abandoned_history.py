"""One server is restored from a backup whose history an earlier restore of all servers has abandoned."""
import contextlib
import os
import shutil
import signal
import time

import pytest

from local_cluster import import_hlfs
from separate_servers import SeparateServers

hlfs = import_hlfs()
SERVER_IDS = (0, 2, 1)  # Server 1 starts last, so it wins the first election of its own shards.
DIRECTORIES = [f"/run{index}" for index in range(16)]


def write_files(cluster, prefix, file_count):
    paths = {f"{DIRECTORIES[index % len(DIRECTORIES)]}/{prefix}{index}" for index in range(file_count)}
    with hlfs.Client(cluster.client_config) as client:
        for path in sorted(paths):
            client.write_bytes(path, path.encode())
    return paths


def kill_servers(cluster):
    for server_id in SERVER_IDS:
        os.kill(cluster.get_server_pid(server_id), signal.SIGSTOP)
    for server_id in SERVER_IDS:
        cluster.kill_server(server_id)


def start_servers(cluster, server_ids, declares_restore=False):
    for server_id in server_ids:
        cluster.start_server(server_id)
        time.sleep(0.5)
    if declares_restore:
        cluster.run("cluster", "restore")
    status = cluster.run("status", "--wait", 60, check=False)
    time.sleep(3)  # The preferred servers become the leaders.
    return status


def create_backup(cluster, name):
    kill_servers(cluster)
    for server_id in SERVER_IDS:
        shutil.copytree(cluster.get_data_directory(server_id), cluster.directory / name / str(server_id))


def restore_backup(cluster, name, server_ids):
    for server_id in server_ids:
        cluster.unmount_disk(server_id)
        cluster.mount_disk(server_id)
        shutil.copytree(cluster.directory / name / str(server_id), cluster.get_data_directory(server_id),
                        dirs_exist_ok=True)
    return start_servers(cluster, server_ids, declares_restore=server_ids == SERVER_IDS)


@pytest.mark.parametrize("restart_count, outage_file_count", [(0, 1500), (3, 0)], ids=["equal_terms", "higher_terms"])
def test_restored_server_catches_up_after_a_restore_of_all(tmp_path, restart_count, outage_file_count):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3)
        cluster.run("mkdir", *DIRECTORIES)
        expected_paths = write_files(cluster, "original", 50)
        create_backup(cluster, "first")
        assert start_servers(cluster, SERVER_IDS).returncode == 0
        write_files(cluster, "abandoned", 400)
        for _ in range(restart_count):
            kill_servers(cluster)
            assert start_servers(cluster, SERVER_IDS).returncode == 0
        create_backup(cluster, "second")
        assert restore_backup(cluster, "first", SERVER_IDS).returncode == 0
        expected_paths |= write_files(cluster, "confirmed", 100)
        cluster.run("fsck", "--compare-replicas", "--timeout", 30)
        cluster.kill_server(1)
        expected_paths |= write_files(cluster, "outage", outage_file_count)
        status = restore_backup(cluster, "second", [1])
        paths = set()
        with contextlib.suppress(OSError), hlfs.Client(cluster.client_config, timeout=10) as client:
            paths = {f"{directory}/{name}" for directory in DIRECTORIES for name in client.listdir(directory)}
        missing_count, unexpected_count = len(expected_paths - paths), len(paths - expected_paths)
        assert (status.returncode, missing_count, unexpected_count) == (0, 0, 0), status.stderr
        cluster.run("fsck", "--compare-replicas", "--timeout", 30)
