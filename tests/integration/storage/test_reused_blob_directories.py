"""A new cluster cannot use the blob directories of an earlier one with the same keys."""
import shutil

from separate_servers import SeparateServers


def test_create_refuses_the_blob_directory_of_an_earlier_cluster(tmp_path):
    with SeparateServers(tmp_path / "cluster", 1) as cluster:
        cluster.server_options[0] = ["--blob-directory", tmp_path / "blobs"]
        cluster.create_cluster(["size=256m"], create_options=("--shards-per-server", 1))
        cluster.kill_server(0)
        cluster.unmount_disk(0)
        cluster.mount_disk(0)
        cluster.start_server(0)
        result = cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1, check=False)
        assert result.returncode == 1 and "has no available blob directory" in result.stderr
        cluster.kill_server(0)
        shutil.rmtree(tmp_path / "blobs")
        cluster.start_server(0)
        cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1)
        cluster.wait_until_healthy()
