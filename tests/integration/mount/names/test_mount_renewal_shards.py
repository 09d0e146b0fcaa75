"""The change of a directory whose leases a mount renews at another shard."""
import contextlib
import os
import re
import subprocess
import sys
from collections.abc import Callable

import pytest

from known_issues import expect_failure
from local_cluster import LocalCluster, wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse

HOME_SHARD = 3
HOME_MEMBERS = (3, 4, 5)
CHANGE_TIMEOUT_SECONDS = 10


@pytest.mark.usefixtures("narrow_directories")
def test_mode_change_needs_no_renewal_shard(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(6, 1, shards_per_server=1, voter_count=3)
    cluster.wait_until_healthy()
    name = "x"
    cluster.run("mkdir", f"/{name}")
    while cluster.run_json("info", f"/{name}")["hashed_shard"] != HOME_SHARD:
        name += "x"
        cluster.run("mkdir", f"/{name}")

    with contextlib.ExitStack() as stack:
        descriptor = os.open(cluster.get_mount(0) / name, os.O_PATH)
        stack.callback(os.close, descriptor)

        def use_directory_and_check_stability() -> bool:
            os.access("missing", os.F_OK, dir_fd=descriptor)
            metrics = "".join(cluster.run("metrics", server_id).stdout for server_id in HOME_MEMBERS)
            return re.search(r'event="lease.renewal_shard_added".*} [1-9]', metrics) is not None

        wait_until(use_directory_and_check_stability, description="a stable directory")
        for server_id in (0, 2):  # Members of shard 0, which is the only renewal shard, and not of HOME_SHARD.
            cluster.kill_server(server_id)
        change = stack.enter_context(subprocess.Popen(
            [sys.executable, "-I", "-c", f"import os; os.chmod('.', 0o700, dir_fd={descriptor})"],
            pass_fds=[descriptor]))
        stack.callback(change.kill)
        with expect_failure("stable-row-outlives-leases", is_intermittent=True):
            wait_until(lambda: change.poll() is not None, CHANGE_TIMEOUT_SECONDS, "the chmod")
        assert change.returncode == 0
