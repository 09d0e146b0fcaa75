"""The status of a rebalance that release 0.1.0 has begun."""
import contextlib
import tarfile

import pytest

from local_cluster import LocalCluster
from queued_moves_fixture import ARCHIVE, FILE_BYTES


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
