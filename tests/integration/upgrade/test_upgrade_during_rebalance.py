"""A rebalance that an earlier release has begun."""
import contextlib
import tarfile

import pytest

from killed_rebalance_fixture import FILE_COUNT, get_archive_path, list_paths, make_content
from local_cluster import LocalCluster, import_hlfs
from queued_moves_fixture import ARCHIVE, FILE_BYTES


def verify_files(cluster):
    """Returns the ids of the files."""
    file_ids = []
    with import_hlfs().Client(cluster.client_config) as client:
        listed_paths = {f"{directory}/{name}" for directory in ("/run", "/published")
                        for name in client.listdir(directory)}
        assert listed_paths == {path for index in range(FILE_COUNT) for path in list_paths(index)}
        for index in range(FILE_COUNT):
            paths = list_paths(index)
            [(file_id, link_count)] = {(stat.st_ino, stat.st_nlink) for stat in map(client.stat, paths)}
            assert link_count == len(paths) and set(map(client.read_bytes, paths)) == {make_content(index)}
            file_ids.append(file_id)
    return file_ids


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_cluster_that_was_killed_during_a_rebalance_opens_whole(tmp_path, version):
    with tarfile.open(get_archive_path(version)) as archive:
        archive.extractall(tmp_path)
    cluster = LocalCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start()
        file_ids = verify_files(cluster)
        cluster.run("rebalance", "limit", 1000)
        cluster.wait_for_rebalance()
        assert verify_files(cluster) == file_ids
        assert cluster.run_json("fsck", "--verify-content")["file_count"] == FILE_COUNT
        # A server that rebuilds unreadable state from its peers would hide an incompatibility.
        events = {name for name, count in cluster.run_json("events")["events"].items() if count}
        assert not [name for name in events if "corrupt" in name or "restored_directory" in name]
        assert "move.committed" in events, "the fixture had no unfinished move"


def test_remaining_bytes_include_files_queued_before_the_upgrade(tmp_path):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path)
    cluster = LocalCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start()
        status = cluster.run_json("rebalance", "status")
        assert status["remaining_file_count"] > 0
        assert status["remaining_bytes"] == pytest.approx(status["remaining_file_count"] * FILE_BYTES, rel=0.1)
        cluster.run("rebalance", "limit", 1000)
        cluster.run("rebalance", "resume")
        cluster.wait_for_rebalance()
        assert cluster.run_json("rebalance", "status")["remaining_bytes"] == 0
