"""Signals to a caller that the mount cannot identify."""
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
