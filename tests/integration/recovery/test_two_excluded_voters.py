"""Two of five voters are down and excluded, and a third one fails."""
import os
import subprocess
import time

import pytest

from availability_support import RUN_DIRECTORIES, create_cluster_in_domains, limit_loopback_rate, list_failed_paths
from availability_support import wait_until_runs_accept_changes, write_runs
from known_issues import expect_failure
from local_cluster import wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import mount_tmpfs, restart_with_blob_directories

pytestmark = pytest.mark.native_only

DOCUMENTED_EXCLUSION_SECONDS = 10


def exclude_servers(cluster, *server_ids):
    for server_id in server_ids:
        cluster.kill_server(server_id)
    time.sleep(DOCUMENTED_EXCLUSION_SECONDS)


def test_returned_voter_replaces_a_third_failed_one_during_a_replica_move(tmp_path):
    with SeparateServers(tmp_path, 6) as cluster:
        create_cluster_in_domains(cluster, 6, 6, shards_per_server=2)
        write_runs(cluster, 1 << 20)
        with limit_loopback_rate("15mbit"):
            cluster.run("server", "remove", 5)
            exclude_servers(cluster, 3, 4)
            cluster.kill_server(2)
            cluster.start_server(4)
        with expect_failure("returned-voter-waits-during-move", is_intermittent=True):
            wait_until_runs_accept_changes(cluster, 10)


def test_uploads_continue_beside_a_failed_blob_disk(tmp_path):
    def write_file(client, directory):
        client.write_bytes(f"{directory}/new", os.urandom(1 << 20))

    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5)
        mount_tmpfs(cluster, tmp_path / "blobs", "size=1g")
        restart_with_blob_directories(cluster, 2, [tmp_path / "blobs"])
        write_runs(cluster, 0)
        exclude_servers(cluster, 3, 4)
        subprocess.run(["umount", "--lazy", tmp_path / "blobs"], check=True)
        wait_until(lambda: "DISK_FAILED" in cluster.get_problem_codes())
        with expect_failure("failed-blob-disk-beside-two-excluded-blocks-uploads"):
            assert list_failed_paths(cluster, RUN_DIRECTORIES[:10], write_file, 10) == []
