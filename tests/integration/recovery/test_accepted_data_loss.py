"""What follows an operator's decision to continue without lost log entries."""
import errno
import json
import os
import shutil

from known_issues import expect_failure
from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()
TIMEOUT = ("--timeout", 60)


def test_log_reset_repeats_no_file_id(start_cluster):
    cluster = start_cluster(1, 0, 1)
    directory, backup = cluster.get_data_directory(0), cluster.directory / "backup"
    wait_until(lambda: cluster.run_json("events")["events"]["replication.checkpoint_written"] >= 2)
    cluster.kill_server(0)
    shutil.copytree(directory / "replicas", backup)
    file_ids = []
    for _ in range(3):
        cluster.start_server(0)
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
    with hlfs.Client(cluster.client_config, timeout=60) as client:
        # The counted checkpoint may be that of the map group.
        if client.exists("/file"):
            with expect_failure("lost-log-loses-old-files", errno.EIO, is_intermittent=True):
                assert client.read_bytes("/file") in (content, b"")


def lose_renames(cluster, create_path):
    """Renames 40 paths from create_path(client, path), and recovers two of four shards without the renames."""
    for server_id in range(4):
        cluster.start_server(server_id)
    cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1)
    cluster.wait_until_healthy()
    cluster.wait_for_rebalance()
    cluster.run("rebalance", "pause")  # No move is lost, however long the renames take.
    with hlfs.Client(cluster.client_config) as client:
        for index in range(40):
            create_path(client, f"/file{index}")
        wait_until(lambda: not cluster.run_json("fsck", "--compare-replicas", *TIMEOUT)["uncompared_replica_count"])
        cluster.kill_server(2)
        for index in range(40):
            client.rename(f"/file{index}", f"/renamed{index}")
    for server_id in (0, 1):
        cluster.kill_server(server_id)
        shutil.rmtree(cluster.get_data_directory(server_id))
    for server_id in range(3):
        cluster.start_server(server_id)
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
    cluster.run("cluster", "recover", 0, 1, "--accept-data-loss")
    cluster.run("rebalance", "resume")


def test_lost_renames_leave_a_consistent_tree(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        lose_renames(cluster, lambda client, path: client.write_bytes(path, path.encode()))
        report = json.loads(cluster.run("fsck", "--json", *TIMEOUT, check=False).stdout)
        assert report["violation_count"] > 0
        assert ": done" in cluster.run("fsck", "--repair-names", *TIMEOUT).stdout
        with hlfs.Client(cluster.client_config) as client:
            contents = [client.read_bytes(f"/{name}").decode() for name in client.listdir("/")]
            assert len(contents) == len(set(contents)) == report["file_count"]
        cluster.wait_for_rebalance()
        cluster.run("fsck", *TIMEOUT)


def test_lost_directory_renames_leave_a_consistent_tree(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        lose_renames(cluster, lambda client, path: client.mkdir(path))
        assert ": done" in cluster.run("fsck", "--repair-names", *TIMEOUT).stdout
        with hlfs.Client(cluster.client_config) as client:
            names = client.listdir("/")
            assert sorted(int(name.removeprefix("file").removeprefix("renamed")) for name in names) == list(range(40))
            assert all(client.listdir(f"/{name}") == [] for name in names)
        cluster.wait_for_rebalance()
        cluster.run("fsck", *TIMEOUT)
