"""Signals to, and calls of, a caller that the mount cannot identify."""
import os
import subprocess
import sys
import time

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from test_mount_isolation import mount_in_pid_namespace, require_namespaces  # noqa: F401
from test_mount_signals import is_blocked


def test_sigkill_ends_the_wait_of_a_caller_outside_the_pid_namespace(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with mount_in_pid_namespace(cluster, tmp_path):
        with pause_processes(cluster.get_server_pid(0)):
            caller = subprocess.Popen([sys.executable, "-uc", "import os, sys; print(); os.mkdir(sys.argv[1])",
                                       tmp_path / "new"], stdout=subprocess.PIPE)
            caller.stdout.readline()
            wait_until(lambda: is_blocked(caller))
            time.sleep(0.5)
            caller.kill()
            time.sleep(3)
            has_ended = caller.poll() is not None
        caller.communicate(timeout=60)
    with expect_failure("fatal-signal-does-not-end-wait"):
        assert has_ended


def test_seek_to_the_end_does_not_stall_outside_the_pid_namespace(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    durations = []
    with (mount_in_pid_namespace(cluster, tmp_path), open(cluster.get_mount(0) / "log", "ab", buffering=0) as writer,
          open(tmp_path / "log", "r+b", buffering=0) as file):
        for _ in range(2):
            time.sleep(0.15)
            writer.write(b"record\n")
            os.fsync(writer.fileno())
            start_time = time.monotonic()
            file.seek(0, os.SEEK_END)
            durations.append(time.monotonic() - start_time)
    with expect_failure("unreadable-seek-end-stalls"):
        assert max(durations) < 2
