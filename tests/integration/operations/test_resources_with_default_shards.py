"""The resource faults of the tests for one shard per server, with the same limits and the default number of shards."""
import os
import shutil

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()


def test_rebuild_that_nearly_fills_eleven_servers_fails_no_write(tmp_path):
    def has_rebuild_stopped():
        codes = cluster.get_problem_codes()
        assert "DISK_FULL" not in codes
        return "SERVER_FAILED" in codes and ("REBUILD_BLOCKED" in codes or "REPLICA_MOVING" not in codes)

    with SeparateServers(tmp_path, 12) as cluster:
        cluster.create_cluster(["size=160m"] * 12)
        with hlfs.Client(cluster.client_config) as client:
            cluster.run("bench", "--workload", "create", "--file-size", "60K", "--operations", 6500,
                        "--workers", 16, "--seconds", 200, "--no-verify", "--prefix", "/data")
            cluster.run("rebalance", "pause")
            cluster.run("cluster", "set", "--replacement-timeout", 1)
            cluster.kill_server(5)
            wait_until(has_rebuild_stopped)
            for index in range(300):
                client.write_bytes(f"/{index}", os.urandom(17 << 10))
            assert "DISK_FULL" not in cluster.get_problem_codes()
            client.rmtree("/data")
            cluster.run("rebalance", "resume")
            cluster.wait_for_rebalance()
            assert "REBUILD_BLOCKED" not in cluster.get_problem_codes()


def test_deletion_of_blob_directories_in_use_blocks_no_write(start_cluster):
    cluster = start_cluster(3)
    content = os.urandom(64 << 10)
    with hlfs.Client(cluster.client_config) as client:
        for index in range(200):
            if index == 100:
                directories = list(cluster.get_data_directory(1).glob("replicas/*/blobs"))
                assert directories
                for directory in directories:
                    shutil.rmtree(directory.rename(cluster.directory / directory.parent.name), ignore_errors=True)
            client.write_bytes(f"/{index}", content)
        assert all(client.read_bytes(f"/{index}") == content for index in range(200))
