"""`stat` of a file on a healthy shard, while a shard with other entries of its ancestors has no majority."""
import ctypes
import subprocess
import sys
from pathlib import Path

import pytest

from known_issues import expect_failure
from mount_support import requires_fuse

pytestmark = [requires_fuse, pytest.mark.native_only]

HEALTHY_SHARD, UNAVAILABLE_SHARD = 0, 3
STAT_SCRIPT = "import os, sys\nfor _ in range(int(sys.argv[2])): os.stat(sys.argv[1])"


@pytest.fixture
def healthy_file(start_cluster) -> Path:
    cluster = start_cluster(6, 1, shards_per_server=1, voter_count=3)
    cluster.wait_until_healthy()
    names: dict[int, str] = {}
    name = ""
    while not {HEALTHY_SHARD, UNAVAILABLE_SHARD} <= names.keys():
        name += "x"
        cluster.run("put", "/dev/null", f"/{name}")
        names[cluster.run_json("info", f"/{name}")["hashed_shard"]] = name
    for server_id in (3, 4):  # Members of UNAVAILABLE_SHARD, and not of HEALTHY_SHARD.
        cluster.kill_server(server_id)
    return cluster.get_mount(0) / names[HEALTHY_SHARD]


def test_stat_succeeds_while_other_file_systems_are_mounted(healthy_file, tmp_path):
    libc = ctypes.CDLL(None)
    mount_point = tmp_path / "tmpfs"
    mount_point.mkdir()
    command = ["timeout", "-s", "KILL", "60", sys.executable, "-c", STAT_SCRIPT, healthy_file, "3000"]
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            assert libc.mount(b"tmpfs", bytes(mount_point), b"tmpfs", 0, None) == 0
            assert libc.umount(bytes(mount_point)) == 0
    assert process.returncode == 0


def test_stat_through_a_procfs_link_succeeds(healthy_file):
    healthy_file.stat()
    command = ["timeout", "-s", "KILL", "5", sys.executable, "-c", STAT_SCRIPT, f"/proc/self/root{healthy_file}", "1"]
    exit_status = subprocess.run(command).returncode
    with expect_failure("indirect-stat-waits-for-ancestor-holder", is_intermittent=True):
        assert exit_status == 0
