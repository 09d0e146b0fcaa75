"""The watchdog process, which aborts the connection of a killed mount."""
import contextlib
import os
import pathlib
import resource
import signal
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_mount_isolation import READ_AND_UNLOCK, has_uninterruptible_thread
from test_mount_lifecycle import is_mounted, mount_point  # noqa: F401

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can abort the connection of a hung mount")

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


def list_child_ids(pid):
    child_ids = []
    for path in pathlib.Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in path.read_text():
                child_ids.append(int(path.parent.name))
    return child_ids


def kill_process_group(pid, _path):
    os.killpg(pid, signal.SIGKILL)


def kill_with_watchdog(pid, _path):
    """As the kill of a cgroup does."""
    child_ids = list_child_ids(pid)
    assert len(child_ids) == 1
    os.kill(child_ids[0], signal.SIGKILL)
    os.kill(pid, signal.SIGKILL)


def crash_process(pid, _path):
    resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
    os.kill(pid, signal.SIGABRT)


def kill_after_lazy_unmount(pid, path):
    assert LIBC.umount2(os.fsencode(path), MNT_DETACH) == 0
    os.kill(pid, signal.SIGKILL)


@contextlib.contextmanager
def start_mount(cluster, path):
    """Yields the mount's process and a function that starts a job. Finally aborts the connection."""
    def start_process(*command, **options):
        process = stack.enter_context(
            subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL, **options))
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        mount_process = start_process(*cluster.get_command_prefix(), "mount", "--foreground", path)
        try:
            wait_until(lambda: is_mounted(path))
            yield mount_process, start_process
        finally:
            LIBC.umount2(os.fsencode(path), MNT_FORCE | MNT_DETACH)


@requires_fuse
@requires_root
@pytest.mark.native_only
@pytest.mark.parametrize("kill_mount", [kill_process_group, kill_with_watchdog, crash_process, kill_after_lazy_unmount])
def test_mount_exits_during_a_request_to_itself(start_cluster, tmp_path, kill_mount):
    def kill_mount_if_waiting():
        with pause_processes(cluster.get_server_pid(0)):
            time.sleep(0.3)
            if is_waiting := is_waiting_for_fuse_reply(mount_process.pid):
                kill_mount(mount_process.pid, tmp_path)
        return is_waiting

    cluster = start_cluster(1, 0, 1)
    with start_mount(cluster, tmp_path) as (mount_process, start_process):
        jobs = [start_process("/usr/bin/python3", "-c", JOB_SCRIPT, tmp_path / str(index)) for index in range(8)]
        wait_until(kill_mount_if_waiting, 120, "a request of the mount to itself", poll_seconds=0.2)
        wait_until(lambda: all(process.poll() is not None for process in [mount_process, *jobs]), 60,
                   "the exit of the mount and its callers")


@requires_fuse
@requires_root
@pytest.mark.native_only
@pytest.mark.parametrize("kill_mount", [kill_process_group, kill_with_watchdog, crash_process, kill_after_lazy_unmount])
def test_mount_exits_during_an_invalidation(start_cluster, tmp_path, kill_mount):
    cluster = start_cluster(1, 1, 1)
    (cluster.get_mount(0) / "file").write_bytes(os.urandom(MIB))
    with start_mount(cluster, tmp_path) as (mount_process, start_process):
        job = start_process(sys.executable, "-uc", READ_AND_UNLOCK, tmp_path / "file", stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE, bufsize=0)
        assert job.stdout.readline() == b"opened\n"
        with pause_processes(cluster.get_server_pid(0)):
            job.stdin.write(b"read\n")
            wait_until(lambda: has_uninterruptible_thread(job.pid))
            job.stdin.write(b"unlock\n")
            wait_until(lambda: has_uninterruptible_thread(mount_process.pid))
            kill_mount(mount_process.pid, tmp_path)
        if kill_mount is kill_with_watchdog:
            with expect_failure("killed-mount-never-exits", is_intermittent=True):
                wait_until(lambda: mount_process.poll() is not None, 3, "the exit of the mount")
        assert mount_process.wait(timeout=60) < 0
        assert job.wait(timeout=60) != 0


@pytest.mark.native_only
def test_background_mount_leaves_the_working_directory(mounted_cluster, directories, mount_point):  # noqa: F811
    def has_process_in_directory():
        for path in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(path / "cwd") == str(directories[0]):
                    return True
        return False

    mounted_cluster.run("mount", mount_point, cwd=directories[0])
    wait_until(lambda: not has_process_in_directory(), 30, "the release of the working directory")
