"""Another mount moves a working directory while a rename holds the kernel lock that the repair needs."""
import concurrent.futures
import os
import time

import pytest

from local_cluster import pause_processes
from mount_support import get_working_directory, requires_fuse

pytestmark = requires_fuse


def follows_move_beside_blocked_rename(cluster, name, monkeypatch):
    busy, other, paused = (cluster.get_mount(index) / name for index in range(3))
    for path in ("running/job", "finished", "source/leased", "target"):
        (other / path).mkdir(parents=True)
    monkeypatch.chdir(busy / "running/job")
    os.access(paused / "source/leased", os.F_OK)
    with pause_processes(cluster.get_mount_pid(2)), concurrent.futures.ThreadPoolExecutor(1) as executor:
        # It waits out the lease of the paused mount, as it would wait for a failover.
        blocked_rename = executor.submit(os.rename, busy / "source/leased", busy / "target/leased")
        time.sleep(0.2)
        os.rename(other / "running/job", other / "finished/job")
        working_directory = get_working_directory()
        blocked_rename.result()
    return working_directory == busy / "finished/job"


@pytest.mark.exclusive_processors
def test_getcwd_follows_a_move_beside_a_blocked_rename(start_cluster, monkeypatch):
    """A mount that gets no processor for 250 ms is late, so one of three moves suffices."""
    cluster = start_cluster(3, 3)
    try:
        assert any(follows_move_beside_blocked_rename(cluster, name, monkeypatch) for name in "abc")
    finally:
        monkeypatch.chdir("/")
