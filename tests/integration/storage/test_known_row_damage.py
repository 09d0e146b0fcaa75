"""Rows with a damaged block stay in use, and stay reported, until they have a replacement."""
import os

from local_cluster import import_hlfs, wait_until
from test_damaged_state import check_files, find_largest_table_file, flip_bit, write_flushed_files

hlfs = import_hlfs()


def write_rows_until(cluster, predicate):
    """Writes rows to shard 0, which causes a compaction of all of its table files."""
    paths = (f"/file{index}" for index in range(100))
    path = next(path for path in paths if cluster.run_json("info", path)["hashed_server"] == 0)
    with hlfs.Client(cluster.client_config, timeout=30) as client:
        def write_rows_and_check():
            for index in range(500):
                client.setxattr(path, f"user.{index % 10}", os.urandom(60_000))
            return predicate()

        wait_until(write_rows_and_check)


def is_damage_reported(cluster):
    return "cannot read all rows" in cluster.run("status", check=False).stdout


def test_damage_is_reported_after_a_restart_until_the_file_is_restored(start_cluster):
    cluster = start_cluster(1, 0, 1)
    contents = write_flushed_files(cluster, 1)
    path = find_largest_table_file(cluster, 0)
    flip_bit(path, 0.5)
    write_rows_until(cluster, lambda: is_damage_reported(cluster))
    cluster.kill_server(0)
    cluster.start_server(0)
    wait_until(lambda: is_damage_reported(cluster), timeout=60)
    result = cluster.run("fsck", "--timeout", 3, check=False)
    assert result.returncode == 1 and is_damage_reported(cluster)
    cluster.kill_server(0)
    flip_bit(path, 0.5)
    cluster.start_server(0)
    cluster.wait_until_healthy()
    check_files(cluster, contents)


def test_compaction_of_damaged_rows_stops_no_server(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    paths = [find_largest_table_file(cluster, server_id) for server_id in (1, 2)]
    for path in paths:
        flip_bit(path, 0.5)
    write_rows_until(cluster, lambda: not any(path.parent.exists() for path in paths))
    cluster.wait_until_healthy()
    check_files(cluster, contents)
    assert "row_copy" not in cluster.run_json("fsck", "--verify-content", "--timeout", 120)["pending"]


def test_fsck_of_damaged_rows_stops_no_server(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    path = find_largest_table_file(cluster, 0)
    flip_bit(path, 0.5)
    report = cluster.run_json("fsck", "--verify-content", "--compare-replicas", "--timeout", 60)
    assert (report["file_count"], report["unanswered_replica_count"]) == (len(contents), 0)
    wait_until(lambda: not path.parent.exists())
    cluster.wait_until_healthy()
