"""Signals to, and calls of, a caller that the mount cannot identify."""
import contextlib
import functools
import os
import pathlib
import subprocess
import sys
import time

import pytest

from background_calls import repeat_in_background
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


@pytest.mark.exclusive_processors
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
    with expect_failure("unreadable-seek-end-stalls", is_intermittent=True):
        assert max(durations) < 2


def test_open_of_a_relinked_name_gets_no_estale_outside_the_pid_namespace(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    local, remote = tmp_path / "directory", cluster.get_mount(0) / "directory"
    remote.mkdir()

    def replace_file(name, index):
        os.link(remote / str(index % 2), remote / name)
        os.rename(remote / name, remote / "file")
        (remote / name).unlink(missing_ok=True)

    def link_file(name, _):
        with contextlib.suppress(OSError):  # Only the errors of open are under test.
            os.link("file", name)
        with contextlib.suppress(OSError):
            os.unlink(name)

    with mount_in_pid_namespace(cluster, tmp_path), contextlib.chdir(local), contextlib.ExitStack() as stack:
        for name in ("file", "0", "1"):
            (local / name).touch()  # The mount must keep a node of each file.
        for index, function in enumerate((replace_file, replace_file, link_file)):
            stack.enter_context(repeat_in_background(functools.partial(function, f"temporary{index}")))
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            pathlib.Path("file").read_bytes()
