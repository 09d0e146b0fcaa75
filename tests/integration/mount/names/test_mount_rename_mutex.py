"""A rename between directories waits for its lookups before the kernel takes the mount's rename mutex."""
import contextlib
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import LocalCluster, wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse

HEALTHY_SHARD, UNAVAILABLE_SHARD = 0, 3
RENAME_SCRIPT = "import os, sys\nprint(flush=True)\nos.rename(*sys.argv[1:])"
REPEATED_RENAME_SCRIPT = """
import os
for _ in range(100):
    os.rename("first/file", "second/file")
    os.rename("second/file", "first/file")
"""


@pytest.mark.usefixtures("narrow_directories")
def test_rename_to_an_unavailable_shard_blocks_no_other_rename(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(6, 1, shards_per_server=1, voter_count=3)
    cluster.wait_until_healthy()
    root = cluster.get_mount(0)
    names: dict[int, str] = {}
    name = ""
    while not {HEALTHY_SHARD, UNAVAILABLE_SHARD} <= names.keys():
        name += "x"
        cluster.run("mkdir", f"/{name}")
        names[cluster.run_json("info", f"/{name}")["hashed_shard"]] = name
    cluster.run("rm", "-d", f"/{names[UNAVAILABLE_SHARD]}")
    directory = root / names[HEALTHY_SHARD]
    for child_name in ("first", "second"):  # Both inherit the holder of their parent.
        (directory / child_name).mkdir()
    for path in (directory / "file", directory / "first/file"):
        path.touch()
    for server_id in (3, 4):  # Members of UNAVAILABLE_SHARD, and not of HEALTHY_SHARD.
        cluster.kill_server(server_id)

    with contextlib.ExitStack() as stack:
        blocked = stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", RENAME_SCRIPT, directory / "file", root / names[UNAVAILABLE_SHARD]],
            stdout=subprocess.PIPE))
        stack.callback(blocked.kill)
        assert blocked.stdout and blocked.stdout.readline()
        wait_until(lambda: Path(f"/proc/{blocked.pid}/stat").read_text().split()[2] != "R")
        healthy = stack.enter_context(subprocess.Popen([sys.executable, "-I", "-c", REPEATED_RENAME_SCRIPT],
                                                       cwd=directory))
        stack.callback(blocked.kill)  # First, because no signal ends a wait for the mutex.
        assert healthy.wait(timeout=60) == 0
        assert blocked.poll() is None
    assert os.listdir(directory / "first") == ["file"]
