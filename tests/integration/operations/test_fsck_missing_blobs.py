"""`fsck --verify-content` finds a blob file of a running server missing."""
import time

from local_cluster import wait_until


def test_verification_repairs_a_lost_copy(start_cluster):
    def list_blob_files():
        return list(cluster.get_data_directory(2).glob("replicas/*/blobs/??/*"))

    cluster = start_cluster(3, shards_per_server=1)
    cluster.run("put", "-", "/file", input="a" * 100_000)
    wait_until(list_blob_files)
    time.sleep(3)  # The follower applies the entry, and finishes any sweep for it.
    cluster.wait_until_healthy()
    for path in list_blob_files():
        path.unlink()
    cluster.run("fsck", "--verify-content")
    wait_until(list_blob_files)
