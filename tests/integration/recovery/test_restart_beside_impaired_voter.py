"""Of five voters, one is dead, one answers heartbeats but stores no new log entry, and a third restarts."""
import os
import subprocess
import time

import pytest

from availability_support import create_cluster_in_domains, limit_loopback_rate, list_failed_paths, terminate_server
from availability_support import wait_until_runs_accept_changes, write_runs
from local_cluster import wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import mount_tmpfs, restart_with_blob_directories
from test_full_and_unreadable_disks import fill_file_system

pytestmark = pytest.mark.native_only

IMPAIRED_SERVER, DEAD_SERVER, RESTARTED_SERVER = range(3)
DOCUMENTED_EXCLUSION_SECONDS = 10


@pytest.fixture
def cluster(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5)
        yield cluster


def check_restart_beside_dead_server(cluster):
    cluster.kill_server(DEAD_SERVER)
    time.sleep(DOCUMENTED_EXCLUSION_SECONDS)
    terminate_server(cluster, RESTARTED_SERVER)
    cluster.start_server(RESTARTED_SERVER)
    wait_until_runs_accept_changes(cluster)


def test_restart_beside_a_lagging_voter_stops_no_change(cluster):
    terminate_server(cluster, IMPAIRED_SERVER)
    write_runs(cluster, 1 << 20)
    with limit_loopback_rate("15mbit"):
        cluster.start_server(IMPAIRED_SERVER)
        check_restart_beside_dead_server(cluster)


def test_restart_beside_a_rebuild_stops_no_change(cluster):
    write_runs(cluster, 1 << 20)
    cluster.kill_server(IMPAIRED_SERVER)
    cluster.unmount_disk(IMPAIRED_SERVER)
    cluster.mount_disk(IMPAIRED_SERVER, "size=1g")
    with limit_loopback_rate("15mbit"):
        cluster.start_server(IMPAIRED_SERVER)
        check_restart_beside_dead_server(cluster)


def test_restart_beside_a_full_voter_stops_no_change(cluster):
    def write_small_file(client, path):
        client.write_bytes(path, os.urandom(12 << 10))

    directory = cluster.get_data_directory(IMPAIRED_SERVER)
    subprocess.run(["mount", "-o", "remount,size=200m", directory], check=True)
    write_runs(cluster, 0)
    fill_file_system(directory)
    # These use up the spare log segments of the full server.
    list_failed_paths(cluster, [f"/run{index % 100}/{index}" for index in range(4000)], write_small_file, 5)
    check_restart_beside_dead_server(cluster)


def test_restart_beside_a_failed_blob_disk_stops_no_change(cluster, tmp_path):
    mount_tmpfs(cluster, tmp_path / "blobs", "size=1g")
    restart_with_blob_directories(cluster, IMPAIRED_SERVER, [tmp_path / "blobs"])
    subprocess.run(["umount", "--lazy", tmp_path / "blobs"], check=True)
    wait_until(lambda: "DISK_FAILED" in cluster.get_problem_codes())
    write_runs(cluster, 30_000)
    check_restart_beside_dead_server(cluster)
