"""The watchdog process, which aborts the connection of a killed mount."""
import contextlib
import os
import pathlib
import signal
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from mount_support import LIBC, requires_fuse
from test_mount_lifecycle import is_mounted, mount_point  # noqa: F401

MNT_FORCE, MNT_DETACH = 1, 2
# The mount retains the inode of each large, hard-linked file that is opened.
JOB_SCRIPT = """
import itertools, os, sys
for index in itertools.count():
    path = f"{sys.argv[1]}-{index}"
    os.mknod(path)
    os.truncate(path, 32 << 20)
    os.link(path, path + ".link")
    os.close(os.open(path + ".link", os.O_RDONLY))
"""


def is_waiting_for_fuse_reply(pid):
    for path in pathlib.Path(f"/proc/{pid}/task").glob("*/wchan"):
        with contextlib.suppress(OSError):
            if path.read_text() == "request_wait_answer":
                return True
    return False


@requires_fuse
@pytest.mark.native_only
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can abort the connection of a hung mount")
def test_mount_exits_after_a_kill_of_its_process_group(start_cluster, tmp_path):
    def start_process(*command):
        process = stack.enter_context(subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
        return process

    def kill_mount_if_waiting():
        with pause_processes(cluster.get_server_pid(0)):
            time.sleep(0.3)
            if is_waiting := is_waiting_for_fuse_reply(mount_process.pid):
                os.killpg(mount_process.pid, signal.SIGKILL)  # The group includes the watchdog.
        return is_waiting

    cluster = start_cluster(1, 0, 1)
    with contextlib.ExitStack() as stack:
        mount_process = start_process(*cluster.get_command_prefix(), "mount", "--foreground", tmp_path)
        try:
            wait_until(lambda: is_mounted(tmp_path))
            for index in range(8):
                start_process("/usr/bin/python3", "-c", JOB_SCRIPT, tmp_path / str(index))
            with expect_failure("killed-mount-never-exits", is_intermittent=True):
                wait_until(kill_mount_if_waiting, 20, "a request of the mount to itself", poll_seconds=0.2)
                wait_until(lambda: mount_process.poll() is not None, 5, "the exit of the mount")
        finally:
            LIBC.umount2(os.fsencode(tmp_path), MNT_FORCE | MNT_DETACH)  # Aborts the connection.


@pytest.mark.native_only
def test_background_mount_leaves_the_working_directory(mounted_cluster, directories, mount_point):  # noqa: F811
    def has_process_in_directory():
        for path in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(path / "cwd") == str(directories[0]):
                    return True
        return False

    mounted_cluster.run("mount", mount_point, cwd=directories[0])
    with expect_failure("watchdog-keeps-working-directory"):
        wait_until(lambda: not has_process_in_directory(), 2, "the release of the working directory")
