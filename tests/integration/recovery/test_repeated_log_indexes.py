"""`cluster recover` elects an excluded learner that lacks log entries, and clients then create files."""
import json
import time

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers
from test_restored_cluster import back_up_server, restore_server

hlfs = import_hlfs()
DIRECTORIES = [f"/run{index}" for index in range(12)]


def create_files(cluster, prefix, files_per_directory):
    """Returns the ids of the new files."""
    with hlfs.Client(cluster.client_config, timeout=60) as client:
        paths = [f"{directory}/{prefix}{index}" for directory in DIRECTORIES for index in range(files_per_directory)]
        for path in paths:
            client.write_bytes(path, b"")
        return {client.stat(path).st_ino for path in paths}


@pytest.mark.parametrize("restores_witness", [True, False])
def test_recovery_that_elects_an_excluded_learner_repeats_no_file_id(tmp_path, restores_witness):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        processes = cluster.create_cluster(["size=256m"] * 4, create_options=("--shards-per-server", 1))
        cluster.run("mkdir", *DIRECTORIES)
        create_files(cluster, "old", 40)
        cluster.wait_for_rebalance()
        wait_until(lambda: not any(json.loads(cluster.run("fsck", "--json", check=False).stdout)["pending"].values()))
        processes[1].terminate()
        processes[1].wait()
        back_up_server(cluster, 1)
        [progress_file] = cluster.directory.glob("*-1.progress")
        progress_text = progress_file.read_text()
        cluster.start_server(1)
        cluster.wait_until_healthy()
        processes[2].terminate()
        processes[2].wait()
        lost_ids = create_files(cluster, "lost", 160)
        for server_id in (0, 1):
            cluster.kill_server(server_id)
        cluster.unmount_disk(0)
        cluster.mount_disk(0)
        cluster.start_server(0)
        if restores_witness:
            progress_file.write_text(progress_text)
            for path in cluster.directory.glob("*.last-map"):
                path.unlink()
        restore_server(cluster, 1)
        cluster.start_server(2)
        time.sleep(8)  # Each replica gets the answers of its peers, so `recover` ends no wait.
        cluster.kill_server(0)
        time.sleep(8)
        cluster.run("cluster", "recover", *([0] if restores_witness else [0, 1]), "--accept-data-loss")
        cluster.start_server(0)
        cluster.wait_until_healthy()
        assert not create_files(cluster, "new", 40) & lost_ids
