#!/usr/bin/python3
"""Generates or verifies tests/fixtures/format-N.tar.xz: a killed cluster of four servers, with keys of its own.

`make fixture` regenerates the newest. Do that only before its release: afterwards it stands for the users' disks.
"""
import argparse
import os
import pathlib
import time

from fixture_archive import kill_servers_together, write_archive
from local_cluster import REPOSITORY, LocalCluster, create_local_cluster, import_hlfs

hlfs = import_hlfs()

NEWEST_ARCHIVE = REPOSITORY / "tests/fixtures/format-4.tar.xz"
SERVER_COUNT = 4
# The rows of the first tree are in RocksDB, and those of the second only in the log.
FLUSHED_ROOT, LOGGED_ROOT = b"/flushed", b"/logged"
FLUSH_INTERVAL_SECONDS = 60  # ReplicationOptions::flush_interval
HOLE_END = 9 << 20
MODIFY_TIME_NS = 1_700_000_000_123_456_789
CONTENTS = {
    b"empty": b"",
    b"inline": b"inline data",
    b"blob": bytes(range(251)) * 200,
    b"not-utf-8-\xff\xfe": b"binary name",
    **{b"file%d" % index: b"content %d" % index for index in range(24)},
}
SNAPSHOT_NAME = "daily"  # Since format 3.
SNAPSHOT_ROOT = b"/snapshot"  # Exists only in that snapshot.
LINKS = {b"link%d" % index: b"file%d" % index for index in range(8)}


def write_tree(client, root):
    client.makedirs(root + b"/links")
    for name, content in CONTENTS.items():
        client.write_bytes(root + b"/" + name, content)
    for link_name, name in LINKS.items():
        client.link(root + b"/" + name, root + b"/links/" + link_name)
    with client.open(root + b"/sparse", "wb") as file:
        file.write(b"head")
        file.seek(HOLE_END)
        file.write(b"tail")
    client.symlink(b"inline", root + b"/symlink")
    client.setxattr(root + b"/inline", "user.checksum", b"\x00\xff")
    client.chmod(root + b"/inline", 0o640)
    client.utime(root + b"/inline", ns=(MODIFY_TIME_NS, MODIFY_TIME_NS))
    client.write_bytes(root + b"/deleted", b"deleted")
    client.unlink(root + b"/deleted")


def verify_tree(client, root):
    assert set(client.listdir(root)) == {*CONTENTS, b"links", b"sparse", b"symlink"}
    assert set(client.listdir(root + b"/links")) == set(LINKS)
    for name, content in CONTENTS.items():
        assert client.read_bytes(root + b"/" + name) == content, name
    for link_name, name in LINKS.items():
        link, original = client.stat(root + b"/links/" + link_name), client.stat(root + b"/" + name)
        assert (link.st_ino, link.st_nlink) == (original.st_ino, 2), link_name
    assert client.read_bytes(root + b"/sparse") == b"head".ljust(HOLE_END, b"\0") + b"tail"
    assert client.stat(root + b"/sparse").st_blocks * 512 < HOLE_END // 2
    assert client.readlink(root + b"/symlink") == b"inline"
    assert client.getxattr(root + b"/inline", "user.checksum") == b"\x00\xff"
    attributes = client.stat(root + b"/inline")
    assert (attributes.st_mode, attributes.st_mtime_ns) == (0o100640, MODIFY_TIME_NS)


def list_table_files(cluster):
    return set(cluster.directory.glob("server/*/replicas/*/rows/*/*.sst"))


def generate_fixture(archive_path):
    # The first servers create wide directories, so that files move. The added one creates narrow ones.
    os.environ["HLFS_WIDE_DIRECTORIES"] = "1"
    with create_local_cluster(SERVER_COUNT - 1) as cluster, hlfs.Client(cluster.client_config) as client:
        write_tree(client, FLUSHED_ROOT)
        write_tree(client, SNAPSHOT_ROOT)
        cluster.run("snapshot", "create", SNAPSHOT_NAME)
        client.rmtree(SNAPSHOT_ROOT)
        del os.environ["HLFS_WIDE_DIRECTORIES"]
        cluster.add_servers(1)
        cluster.wait_for_rebalance()
        earlier_table_files = list_table_files(cluster)
        # A replica without changes would skip its periodic flush, and do it at the first write to LOGGED_ROOT.
        time.sleep(10)
        client.mkdir(b"/removed")
        for index in range(100):  # A directory uses only one shard of each server.
            client.mkdir(f"/removed/{index}")
            for name in range(8):
                client.write_bytes(f"/removed/{index}/{name}", b"")
        client.rmtree(b"/removed")
        time.sleep(FLUSH_INTERVAL_SECONDS)
        table_files = list_table_files(cluster)
        assert table_files - earlier_table_files, f"the rows of {FLUSHED_ROOT} were not flushed"
        write_tree(client, LOGGED_ROOT)
        cluster.wait_for_rebalance()
        cluster.wait_until_healthy()
        client.close()
        kill_servers_together(cluster, SERVER_COUNT)
        assert list_table_files(cluster) == table_files, f"the rows of {LOGGED_ROOT} were flushed"
        write_archive(cluster, SERVER_COUNT, archive_path)


def double_shard_count(cluster):
    old_shards = cluster.run_json("status")["servers"][1]["shards"]
    cluster.run("cluster", "set", "--shards-per-server", 2 * len(old_shards))
    cluster.wait_for_rebalance()
    assert cluster.run_json("status")["servers"][1]["shards"][:-len(old_shards)] == old_shards


def verify_snapshot(cluster):
    with hlfs.Client(cluster.client_config, snapshot=SNAPSHOT_NAME) as client:
        assert set(client.listdir(b"/")) == {FLUSHED_ROOT[1:], SNAPSHOT_ROOT[1:]}
        verify_tree(client, FLUSHED_ROOT)
        verify_tree(client, SNAPSHOT_ROOT)


def verify_fixture(directory, has_snapshot):
    cluster = LocalCluster(directory)
    try:
        cluster.start()
        with hlfs.Client(cluster.client_config) as client:
            verify_tree(client, FLUSHED_ROOT)
            verify_tree(client, LOGGED_ROOT)
            # A server that rebuilds unreadable state from its peers would hide an incompatibility.
            events = cluster.run_json("events")["events"]
            assert not [name for name, count in events.items() if count and "corrupt" in name], events
            homes = {cluster.run_json("info", FLUSHED_ROOT + b"/" + name)["data_server"] for name in CONTENTS}
            assert SERVER_COUNT - 1 in homes, "no file has moved to the server that joined later"
            write_tree(client, b"/new")
            verify_tree(client, b"/new")
            cluster.wait_for_rebalance()
            assert cluster.run_json("fsck")["file_count"] == 3 * (len(CONTENTS) + 2)
            double_shard_count(cluster)
            for root in (FLUSHED_ROOT, LOGGED_ROOT, b"/new"):
                verify_tree(client, root)
        if has_snapshot:
            verify_snapshot(cluster)
        assert cluster.run_json("fsck")["file_count"] == 3 * (len(CONTENTS) + 2)
    finally:
        cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--verify", metavar="DIRECTORY", type=pathlib.Path, help="verify an extracted archive")
    parser.add_argument("--has-snapshot", action="store_true", help="also verify the snapshot of that archive")
    parser.add_argument("--output", type=pathlib.Path, default=NEWEST_ARCHIVE, help="the archive to generate")
    arguments = parser.parse_args()
    if arguments.verify:
        verify_fixture(arguments.verify, arguments.has_snapshot)
    else:
        generate_fixture(arguments.output)
