"""Calls whose outcome the kernel decides without a request that would let the mount correct it."""
import contextlib
import os
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes
from mount_support import get_working_directory
from test_mount_isolation import mount_in_pid_namespace

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace requires root")


def test_getcwd_follows_a_move_while_the_mount_is_paused(mounted_cluster, directories, monkeypatch):
    first, second = directories
    (second / "run").mkdir()
    monkeypatch.chdir(first / "run")
    with pause_processes(mounted_cluster.get_mount_pid(0)):
        os.rename(second / "run", second / "done")
        path = get_working_directory()
    with expect_failure("getcwd-on-a-late-mount", is_intermittent=True):
        assert path == first / "done"


def test_fatal_signal_ends_the_wait_outside_the_pid_namespace(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with mount_in_pid_namespace(cluster, tmp_path):
        with pause_processes(cluster.get_server_pid(0)):
            process = subprocess.Popen(["mkdir", tmp_path / "new"])
            time.sleep(1)  # Until the mount has read the request.
            process.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=2)
            has_exited = process.returncode is not None
        process.wait(timeout=60)
    with expect_failure("fatal-signal-does-not-end-wait"):
        assert has_exited
