"""A disk of one server hangs."""
import concurrent.futures
import contextlib
import os
import subprocess
import time

import pytest

from availability_support import RUN_DIRECTORIES, wait_until_runs_accept_changes, write_runs
from known_issues import expect_failure
from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import get_disk_failures, mount_tmpfs, restart_with_blob_directories
from test_join_beside_blocked_disk import mount_loop_disk

hlfs = import_hlfs()
pytestmark = pytest.mark.native_only

HUNG_SERVER = 0


@contextlib.contextmanager
def freeze_file_system(mount_point):
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


def create_files_on_one_shard(cluster, follower_id):
    """Returns the paths of empty files on a shard of which that server is a follower and a blob holder."""
    status = cluster.run_json("status")
    paths_by_shard = {shard["id"]: [] for shard in status["shards"] if follower_id in shard["blob_holders"]
                      and shard["id"] not in status["servers"][follower_id]["shards"]}
    write_runs(cluster, 0)
    for path in (f"{directory}/result" for directory in RUN_DIRECTORIES):
        paths_by_shard.get(cluster.run_json("info", path)["data_shard"], []).append(path)
    paths = max(paths_by_shard.values(), key=len, default=[])
    assert paths, f"server {follower_id} stores no file as a follower"
    return paths


def create_cluster_with_nested_disk(cluster, shards_per_server):
    """Returns the mount point whose freeze blocks the requests of the loop device of HUNG_SERVER's data disk."""
    outer_directory = cluster.directory / "outer"
    mount_loop_disk(cluster, cluster.directory / "outer.image", outer_directory, 384 << 20)
    mount_loop_disk(cluster, outer_directory / "inner.image", cluster.get_data_directory(HUNG_SERVER), 256 << 20)
    for server_id in range(5):
        if server_id != HUNG_SERVER:
            cluster.mount_disk(server_id)
        cluster.start_server(server_id)
    cluster.run("cluster", "create", "--shards-per-server", shards_per_server,
                *(f"{address},weight=1" for address in cluster.addresses))
    cluster.wait_until_healthy()
    return outer_directory


def test_upload_beside_a_hung_follower_finishes_while_further_uploads_arrive(tmp_path):
    with SeparateServers(tmp_path, 5) as cluster:
        outer_directory = create_cluster_with_nested_disk(cluster, 1)
        with hlfs.Client(cluster.client_config) as client, concurrent.futures.ThreadPoolExecutor(12) as executor:
            paths = create_files_on_one_shard(cluster, HUNG_SERVER)
            with freeze_file_system(outer_directory):
                uploads = []
                for index in range(12):
                    path = paths[index % len(paths)]
                    uploads.append(executor.submit(client.write_bytes, path, os.urandom(64 << 10)))
                    time.sleep(0.25)
                assert uploads[0].done(), "the first upload has not finished within 3 s"


def test_failover_beside_a_hung_follower_is_quick(tmp_path):
    def measure_changes():
        start_time = time.monotonic()
        wait_until_runs_accept_changes(cluster, 30)
        return time.monotonic() - start_time

    with SeparateServers(tmp_path, 5) as cluster:
        outer_directory = create_cluster_with_nested_disk(cluster, 8)
        write_runs(cluster, 0)
        with freeze_file_system(outer_directory):
            # If the kernel blocks the submission of a log write, the server does not answer at all.
            with expect_failure("hung-disk-of-idle-server-is-unreported", is_intermittent=True):
                wait_until(lambda: {"REPLICA_BLOCKED", "SERVER_DOWN"} & set(cluster.get_problem_codes()))
            wait_until_runs_accept_changes(cluster, 30)
            usual_seconds = measure_changes()
            cluster.kill_server(4)
            assert measure_changes() < usual_seconds + 3.5  # The promise is 2 s.


def test_replacement_of_a_hung_blob_disk_is_used(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.create_cluster(["size=256m"], create_options=["--shards-per-server", 1])
        directories = [tmp_path / "healthy", tmp_path / "replaced"]
        mount_tmpfs(cluster, directories[0], "size=64m")
        # The disk is thawed through this second mount point.
        mount_loop_disk(cluster, tmp_path / "disk.image", tmp_path / "disk", 64 << 20)
        directories[1].mkdir()
        subprocess.run(["mount", "--bind", tmp_path / "disk", directories[1]], check=True)
        cluster.callback(subprocess.run, ["umount", "--quiet", "--lazy", directories[1]])
        restart_with_blob_directories(cluster, 0, directories)
        with freeze_file_system(tmp_path / "disk"), expect_failure("hung-disk-cannot-be-replaced"):
            wait_until(lambda: "has not responded" in get_disk_failures(cluster))
            subprocess.run(["umount", "--lazy", directories[1]], check=True)
            mount_tmpfs(cluster, directories[1], "size=64m")
            wait_until(lambda: not get_disk_failures(cluster), 10, "the use of the replacement")
