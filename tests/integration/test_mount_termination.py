"""A mount that is told to end stores all writes, and waits for nothing else."""
import contextlib
import os
import pathlib
import signal
import subprocess
import sys

import pytest

from local_cluster import HLFS_BINARY, pause_processes, wait_until
from mount_support import LIBC, requires_fuse
from test_mount_background_work import has_exited
from test_mount_lifecycle import is_mounted, mount_point  # noqa: F401

pytestmark = requires_fuse

READER_SCRIPT = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
mapping.madvise(mmap.MADV_RANDOM)
mapping[len(mapping) - len(sys.argv[2]):] = sys.argv[2].encode()
print(flush=True)
sys.stdin.readline()
os.posix_fadvise(descriptor, 0, 1, os.POSIX_FADV_WILLNEED)
print(flush=True)
sys.stdin.readline()
"""


@contextlib.contextmanager
def run_foreground_mount(cluster, path: pathlib.Path, signal_option: str = "--default-signal=HUP"):
    command = ["env", signal_option, HLFS_BINARY, "mount", "-f", "--config", cluster.client_config, path]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: is_mounted(path))
            yield process
        finally:
            process.kill()


def test_sighup_flushes_and_unmounts(start_cluster, mount_point):  # noqa: F811
    cluster = start_cluster(1, 1)
    with run_foreground_mount(cluster, mount_point) as process:
        descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"buffered")
        process.send_signal(signal.SIGHUP)
        process.wait(timeout=60)
        LIBC.close(descriptor)
    assert (cluster.get_mount(0) / "file").read_bytes() == b"buffered"
    assert process.returncode == 0 and not is_mounted(mount_point)


def test_ignored_sighup_stays_ignored(start_cluster, mount_point):  # noqa: F811
    with run_foreground_mount(start_cluster(1), mount_point, "--ignore-signal=HUP") as process:
        (mount_point / "file").touch()
        process.send_signal(signal.SIGHUP)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(timeout=1)
        assert os.listdir(mount_point) == ["file"]


def terminate_during_read(cluster, stack: contextlib.ExitStack, stored_text: str) -> contextlib.ExitStack:
    """Sends SIGTERM to the first mount while a READ waits for the server. Returns the context of that outage."""
    path = cluster.get_mount(0) / "file"
    path.write_bytes(bytes(1 << 20))
    reader = stack.enter_context(subprocess.Popen([sys.executable, "-c", READER_SCRIPT, path, stored_text], bufsize=0,
                                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert reader.stdout.readline() == b"\n"
    outage = stack.enter_context(contextlib.ExitStack())
    outage.enter_context(pause_processes(cluster.get_server_pid(0)))
    reader.stdin.write(b"\n")
    assert reader.stdout.readline() == b"\n"
    os.kill(cluster.get_mount_pid(0), signal.SIGTERM)
    return outage


def test_sigterm_does_not_wait_for_a_read_in_an_outage(start_cluster):
    cluster = start_cluster(1, 1)
    with contextlib.ExitStack() as stack, terminate_during_read(cluster, stack, ""):
        wait_until(lambda: not is_mounted(cluster.get_mount(0)), timeout=40)
        wait_until(lambda: has_exited(cluster.get_mount_pid(0)), timeout=40)


def test_sigterm_in_an_outage_keeps_the_stores_behind_a_read(start_cluster):
    cluster = start_cluster(1, 2)
    with contextlib.ExitStack() as stack:
        with terminate_during_read(cluster, stack, "new"):
            wait_until(lambda: not is_mounted(cluster.get_mount(0)), timeout=40)
        wait_until(lambda: has_exited(cluster.get_mount_pid(0)))
    assert (cluster.get_mount(1) / "file").read_bytes()[-3:] == b"new"
