"""The files of released blobs occupy a small part of a server's free space, whatever its number of replicas."""
import shutil

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs
from separate_servers import SeparateServers

hlfs = import_hlfs()

BLOCK_BYTES = 4 << 20
FILE_COUNT = 48


@pytest.mark.native_only
def test_overwrites_keep_most_of_the_free_space(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=1g"] * 3, create_options=("--shards-per-server", 8))
        with hlfs.Client(cluster.client_config) as client:
            for index in range(FILE_COUNT):
                client.mkdir(f"/run{index}")
                client.write_bytes(f"/run{index}/checkpoint", b"a" * BLOCK_BYTES)
            initial_free_bytes = shutil.disk_usage(cluster.get_data_directory(0)).free
            for index in range(8 * FILE_COUNT):
                client.write_bytes(f"/run{index % FILE_COUNT}/checkpoint", b"b" * BLOCK_BYTES)
            blob_count = len(list(cluster.get_data_directory(0).glob("replicas/*/blobs/??/*")))
        assert blob_count >= FILE_COUNT
        released_share = (blob_count - FILE_COUNT) * BLOCK_BYTES / initial_free_bytes
        with expect_failure("released-blobs-exceed-their-share", is_intermittent=True):
            assert released_share < 0.25
