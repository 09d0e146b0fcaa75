"""Mounts and library clients that keep running while all servers are restored from a backup."""
import errno
import os
import shutil

import pytest

from local_cluster import import_hlfs, wait_until
from mount_support import expect_errno, requires_fuse

hlfs = import_hlfs()


def create_backup(cluster):
    cluster.kill_server(0)
    shutil.copytree(cluster.get_data_directory(0), cluster.directory / "backup/data")
    for path in (*cluster.directory.glob("*.progress"), *cluster.directory.glob("*.last-map")):
        shutil.copy(path, cluster.directory / "backup")
    cluster.start_server(0)
    cluster.wait_until_healthy()


def restore_backup(cluster, is_declared=False):
    """Unless `is_declared`, the witness files are restored too, as in a machine image, and the history id stays."""
    cluster.kill_server(0)
    shutil.rmtree(cluster.get_data_directory(0))
    shutil.copytree(cluster.directory / "backup/data", cluster.get_data_directory(0))
    if not is_declared:
        for path in (*cluster.directory.glob("*.progress"), *cluster.directory.glob("*.last-map")):
            path.unlink()
        for path in cluster.directory.glob("backup/*.*"):
            shutil.copy(path, cluster.directory)
    cluster.start_server(0)
    if is_declared:
        cluster.run("cluster", "restore")
    cluster.wait_until_healthy()


def test_library_returns_no_cached_content_of_a_lost_write(start_cluster):
    cluster = start_cluster(1, shards_per_server=1)
    with hlfs.Client(cluster.client_config) as client, hlfs.Client(cluster.client_config) as idle_client:
        idle_client.write_bytes("/file", b"a" * 100_000)
        create_backup(cluster)
        client.write_bytes("/file", b"b" * 100_000)
        assert client.read_bytes("/file")[:1] == b"b"
        restore_backup(cluster)
        idle_client.write_bytes("/file", b"c" * 100_000)
        with pytest.raises(OSError, match="restart this mount or program") as raised:
            print(client.read_bytes("/file")[:1])
        assert raised.value.errno == errno.EIO


def test_client_with_a_lost_cluster_map_is_refused(start_cluster):
    cluster = start_cluster(1, shards_per_server=1)
    create_backup(cluster)
    cluster.run("rebalance", "limit", 50)
    with hlfs.Client(cluster.client_config, timeout=10) as client:
        client.mkdir("/lost")
        restore_backup(cluster, is_declared=True)
        with pytest.raises(OSError) as raised:
            client.listdir("/")
    assert "restart this mount or program" in str(raised.value)


def get_read_errno(descriptor):
    try:
        os.pread(descriptor, 4, 0)
    except OSError as error:
        return error.errno
    return 0


@requires_fuse
@pytest.mark.parametrize("is_declared", [False, True])
def test_descriptor_of_a_lost_file_changes_no_other_file(start_cluster, is_declared):
    cluster = start_cluster(1, 1, shards_per_server=1)
    mount = cluster.get_mount(0)
    create_backup(cluster)
    for index in range(20):
        (mount / f"lost{index}").write_bytes(b"lost")
    with open(mount / "lost19", "r+b", buffering=0) as file, open(mount / "lost18", "rb") as cached_file:
        assert cached_file.read() == b"lost"
        restore_backup(cluster, is_declared)
        with hlfs.Client(cluster.client_config) as client:
            for index in range(200):
                client.write_bytes(f"/result{index}", b"result")
            with pytest.raises(OSError) as raised, file:
                file.write(b"late")
            assert raised.value.errno == errno.EIO
            assert {client.read_bytes(f"/result{index}") for index in range(200)} == {b"result"}
        expect_errno(errno.EIO, os.listdir, mount)
        wait_until(lambda: get_read_errno(cached_file.fileno()) == errno.EIO, timeout=30)
