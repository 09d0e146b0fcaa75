"""The join, the rebuild, the status and fsck take every disk and every replica of a server into account."""
import os
import shutil

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()


def add_blob_directories(cluster):
    for server_id in range(len(cluster.addresses)):
        cluster.server_options[server_id] = [f"--blob-directory={cluster.directory}/blobs{server_id}"]


def test_join_refuses_a_machine_with_the_blob_directory_of_its_former_id(tmp_path):
    with SeparateServers(tmp_path, 4) as cluster:
        add_blob_directories(cluster)
        cluster.create_cluster(["size=256m"] * 4, create_options=["--shards-per-server", 1])
        cluster.run("server", "remove", 3)
        cluster.wait_for_rebalance()
        cluster.kill_server(3)
        cluster.unmount_disk(3)
        cluster.mount_disk(3)
        cluster.start_server(3)
        result = cluster.run("cluster", "join", cluster.addresses[3], check=False)
        assert result.returncode != 0 and "it belongs to server 3" in result.stderr
        cluster.kill_server(3)
        shutil.rmtree(tmp_path / "blobs3")
        cluster.start_server(3)
        cluster.run("cluster", "join", cluster.addresses[3])


def test_rebuild_waits_for_space_in_the_data_directory(tmp_path):
    with SeparateServers(tmp_path, 4) as cluster:
        add_blob_directories(cluster)
        cluster.create_cluster(["size=400m"] * 4, create_options=["--shards-per-server", 1])
        with hlfs.Client(cluster.client_config) as client:
            for index in range(8000):  # 30 MB of rows in each shard.
                client.write_bytes(f"/{index}", os.urandom(15_000))
        for server_id in range(3):  # Leaves 20 MiB beyond the reserve of 40 MiB.
            directory = cluster.get_data_directory(server_id)
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (60 << 20)))
        cluster.run("rebalance", "pause")
        cluster.run("cluster", "set", "--replacement-timeout", 5)
        cluster.kill_server(3)
        wait_until(lambda: "REBUILD_BLOCKED" in cluster.get_problem_codes(), timeout=60)


def test_status_says_why_the_only_replica_is_closed(start_cluster):
    cluster = start_cluster(1, 0, 1)
    cluster.kill_server(0)
    (cluster.get_data_directory(0) / "replicas/0/rows/current").unlink()
    cluster.start_server(0)
    wait_until(lambda: "rows/current is missing" in cluster.run("status", check=False).stdout, timeout=30)


def test_fsck_checks_a_server_with_more_than_256_replicas(start_cluster):
    cluster = start_cluster(9, 0, 32)
    cluster.run("server", "remove", *range(3, 9))
    cluster.wait_for_rebalance()
    cluster.wait_until_healthy()
    cluster.run("fsck", "--timeout", 60)
