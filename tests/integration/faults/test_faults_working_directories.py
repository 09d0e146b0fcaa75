"""Working directories on a healthy mount follow the moves that have waited for a failover."""
import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs, pause_processes, wait_until
from mount_support import requires_fuse

hlfs = import_hlfs()

pytestmark = [requires_fuse, pytest.mark.native_only]

DIRECTORY_COUNT = 32
OUTAGE_SECONDS = 2.5  # Longer than a directory lease.


def test_working_directory_follows_a_move_after_a_slow_election(start_cluster):
    cluster = start_cluster(3, 1)
    mount = cluster.get_mount(0)
    with hlfs.Client(cluster.client_config) as client, contextlib.ExitStack() as stack:
        job_pids = []
        for index in range(DIRECTORY_COUNT):
            client.mkdir(f"/{index}")
            job_pids.append(stack.enter_context(subprocess.Popen(["cat"], cwd=mount / str(index),
                                                                 stdin=subprocess.PIPE)).pid)

        def is_path_current(index):
            return os.readlink(f"/proc/{job_pids[index]}/cwd") == f"{mount}/{index}-done"

        def move_and_check_directory(index):
            client.rename(f"/{index}", f"/{index}-done")
            return is_path_current(index)

        with ThreadPoolExecutor(DIRECTORY_COUNT) as executor, pause_processes(cluster.get_server_pid(0)):
            with pause_processes(cluster.get_server_pid(1)):
                results = executor.map(move_and_check_directory, range(DIRECTORY_COUNT))
                time.sleep(OUTAGE_SECONDS)
            outdated_count = list(results).count(False)
        wait_until(lambda: all(map(is_path_current, range(DIRECTORY_COUNT))))
    # Only on a machine that delays the mount's request to the new leader by 400 ms.
    with expect_failure("getcwd-on-a-late-mount", is_intermittent=True):
        assert outdated_count == 0
