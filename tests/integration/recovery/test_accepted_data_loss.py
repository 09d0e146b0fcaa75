"""What follows an operator's decision to continue without lost log entries."""
import os
import shutil
import time

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()
TIMEOUT = ("--timeout", 60)
FLUSH_INTERVAL_SECONDS = 60
REMOVAL_IDLE_SECONDS = 5


def test_log_reset_repeats_no_file_id(start_cluster):
    cluster = start_cluster(1, 0, 1)
    directory, backup = cluster.get_data_directory(0), cluster.directory / "backup"
    wait_until(lambda: cluster.run_json("events")["events"]["replication.checkpoint_written"] >= 2)
    cluster.kill_server(0)
    shutil.copytree(directory / "replicas", backup)
    file_ids = []
    for _ in range(3):
        cluster.start_server(0)
        cluster.run("fsck", "--repair-names", *TIMEOUT)
        with hlfs.Client(cluster.client_config, timeout=60) as client:
            assert client.listdir("/") == []
            for index in range(20):
                client.write_bytes(f"/{index}", b"")
                file_ids.append(client.stat(f"/{index}").st_ino)
        cluster.kill_server(0)
        # This also undoes a flush that has happened meanwhile.
        for name in ("log", "replicas"):
            shutil.rmtree(directory / name)
        shutil.copytree(backup, directory / "replicas")
        (directory / "log").mkdir()
        (directory / "log/reset").touch()
    assert len(set(file_ids)) == len(file_ids)


def test_log_reset_keeps_the_content_of_an_older_file(start_cluster):
    cluster = start_cluster(1, 0, 1)
    directory, content = cluster.get_data_directory(0), os.urandom(100_000)

    def count_checkpoints():
        return cluster.run_json("events")["events"]["replication.checkpoint_written"]

    wait_until(lambda: count_checkpoints() >= 2)
    with hlfs.Client(cluster.client_config, timeout=60) as client:
        client.write_bytes("/file", content)
        checkpoint_count = count_checkpoints()
        wait_until(lambda: count_checkpoints() > checkpoint_count, timeout=300)
        client.truncate("/file", 0)
        wait_until(lambda: not list(directory.glob("replicas/0/blobs/??/*")), timeout=300)
    cluster.kill_server(0)
    shutil.rmtree(directory / "log")
    (directory / "log").mkdir()
    (directory / "log/reset").touch()
    cluster.start_server(0)
    cluster.run("fsck", "--repair-names", *TIMEOUT)
    with hlfs.Client(cluster.client_config, timeout=60) as client:
        # The counted checkpoint may be that of the map group.
        if client.exists("/file"):
            assert client.read_bytes("/file") in (content, b"")


@pytest.mark.parametrize("loses_logs", [True, False])
def test_lost_moves_keep_older_files(tmp_path, loses_logs):
    """Either all logs are lost, or two disks while a third server is down."""
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        # A server that is short of space retains less.
        cluster.create_cluster(["size=8g"] * 4, create_options=("--shards-per-server", 1))
        cluster.wait_for_rebalance()
        contents = [os.urandom(100_000) for _ in range(40)]
        with hlfs.Client(cluster.client_config) as client:
            for index, content in enumerate(contents):
                client.write_bytes(f"/old{index}", content)
            if loses_logs:
                time.sleep(FLUSH_INTERVAL_SECONDS + 5)
            else:
                wait_until(lambda: are_replicas_equal(cluster))
                cluster.kill_server(2)
            for index in range(40):
                client.rename(f"/old{index}", f"/new{index}")
        cluster.wait_for_rebalance()
        time.sleep(REMOVAL_IDLE_SECONDS + 3)
        lost_ids = range(4) if loses_logs else range(2)
        for server_id in lost_ids:
            cluster.kill_server(server_id)
        for server_id in lost_ids:
            if loses_logs:
                shutil.rmtree(cluster.get_data_directory(server_id) / "log")
            else:
                cluster.unmount_disk(server_id)
                cluster.mount_disk(server_id, "size=8g")
        for server_id in {*lost_ids, 2}:
            cluster.start_server(server_id)
        wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
        cluster.run("cluster", "recover", *lost_ids, "--accept-data-loss")
        cluster.run("fsck", "--repair-names", *TIMEOUT)
        with hlfs.Client(cluster.client_config) as client:
            assert sorted(client.read_bytes(f"/{name}") for name in client.listdir("/")) == sorted(contents)


def are_replicas_equal(cluster):
    return not cluster.run_json("fsck", "--compare-replicas", *TIMEOUT)["uncompared_replica_count"]


def lose_renames(cluster, create_path):
    """Renames 40 paths from create_path(client, path), and recovers two of four shards without the renames.

    Returns the output of the recovery.
    """
    for server_id in range(4):
        cluster.start_server(server_id)
    cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1)
    cluster.wait_until_healthy()
    cluster.wait_for_rebalance()
    cluster.run("rebalance", "pause")  # No move is lost, however long the renames take.
    with hlfs.Client(cluster.client_config) as client:
        for index in range(40):
            create_path(client, f"/file{index}")
        wait_until(lambda: are_replicas_equal(cluster))
        cluster.kill_server(2)
        for index in range(40):
            client.rename(f"/file{index}", f"/renamed{index}")
    for server_id in (0, 1):
        cluster.kill_server(server_id)
        shutil.rmtree(cluster.get_data_directory(server_id))
    for server_id in range(3):
        cluster.start_server(server_id)
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
    output = cluster.run("cluster", "recover", 0, 1, "--accept-data-loss").stdout
    cluster.run("rebalance", "resume")
    return output


def test_lost_renames_leave_a_consistent_tree(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        assert ": done" in lose_renames(cluster, lambda client, path: client.write_bytes(path, path.encode()))
        assert ": done" not in cluster.run("fsck", "--repair-names", *TIMEOUT).stdout
        with hlfs.Client(cluster.client_config) as client:
            contents = [client.read_bytes(f"/{name}").decode() for name in client.listdir("/")]
            assert len(contents) == len(set(contents)) == 40
        cluster.wait_for_rebalance()
        cluster.run("fsck", *TIMEOUT)


def test_lost_directory_renames_leave_a_consistent_tree(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        assert ": done" in lose_renames(cluster, lambda client, path: client.mkdir(path))
        with hlfs.Client(cluster.client_config) as client:
            names = client.listdir("/")
            assert sorted(int(name.removeprefix("file").removeprefix("renamed")) for name in names) == list(range(40))
            assert all(client.listdir(f"/{name}") == [] for name in names)
        cluster.wait_for_rebalance()
        cluster.run("fsck", *TIMEOUT)
