#!/usr/bin/python3
"""Generates tests/fixtures/queued-moves.tar.xz: a stopped cluster whose paused rebalance has queued files.

HLFS_BINARY and the package hlfs must be those of release 0.1.0, which does not record the sizes of queued files.
"""
from fixture_archive import write_archive
from local_cluster import REPOSITORY, create_local_cluster, wait_until

ARCHIVE = REPOSITORY / "tests/fixtures/queued-moves.tar.xz"
FILE_COUNT = 64
FILE_BYTES = 1 << 20


def generate_fixture():
    with create_local_cluster(1) as cluster:
        for index in range(FILE_COUNT):
            cluster.run("put", "-", f"/file{index}", input="x" * FILE_BYTES)
        cluster.run("rebalance", "limit", 1)
        cluster.add_servers(1)
        wait_until(lambda: cluster.run_json("rebalance", "status")["moved_file_count"] > 1)
        cluster.run("rebalance", "pause")
        assert cluster.run_json("rebalance", "status")["remaining_file_count"] > 0
        cluster.stop()
        write_archive(cluster, 2, ARCHIVE)


if __name__ == "__main__":
    generate_fixture()
