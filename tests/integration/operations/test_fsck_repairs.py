"""A damaged blob copy that fsck lists as pending is repaired, or else reported by the status."""
import contextlib
import os
import subprocess

import pytest

from local_cluster import wait_until
from separate_servers import SeparateServers
from test_damaged_state import flip_bit


@contextlib.contextmanager
def block_blob_replacement(blob_path):
    """A rename cannot replace a mount point."""
    subprocess.run(["mount", "--bind", blob_path, blob_path], check=True)
    yield
    subprocess.run(["umount", "--lazy", blob_path], check=True)


@pytest.mark.parametrize("is_repair_blocked", [False, True])
def test_damaged_blob_copy_is_repaired(tmp_path, is_repair_blocked):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        content = os.urandom(100_000)
        (tmp_path / "file").write_bytes(content)
        cluster.run("put", tmp_path / "file", "/file")
        cluster.wait_for_rebalance()

        def count_pending_copies():
            return cluster.run_json("fsck", "--verify-content", "--timeout", 60)["pending"].get("blob_copy", 0)

        wait_until(lambda: count_pending_copies() == 0)
        path, = cluster.get_data_directory(1).glob("replicas/*/blobs/??/*")
        flip_bit(path, 0.5)
        with block_blob_replacement(path) if is_repair_blocked else contextlib.nullcontext():
            assert count_pending_copies() == 1
            if is_repair_blocked:
                wait_until(lambda: "BLOB_DAMAGED" in cluster.get_problem_codes(), timeout=30)
                assert "hlfs fsck --verify-content" in cluster.run("status").stdout
        wait_until(lambda: content in path.read_bytes(), timeout=30)
        cluster.wait_until_healthy()
