"""A mount that is told to end stores all writes, and waits for nothing else."""
import concurrent.futures
import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from typing import Iterator

from local_cluster import HLFS_BINARY, kill_process, pause_processes, wait_until
from mount_support import LIBC, requires_fuse
from test_mount_background_work import has_exited
from test_mount_lifecycle import is_mounted, mount_point  # noqa: F401

pytestmark = requires_fuse

LOCKING_WRITER_SCRIPT = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
fcntl.flock(descriptor, fcntl.LOCK_EX)
print(flush=True)
sys.stdin.readline()
os.write(descriptor, b"buffered")
print(flush=True)
sys.stdin.readline()
"""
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


def append_until_error(descriptor: int) -> int:
    byte_count = 0
    with contextlib.suppress(OSError):
        while True:
            byte_count += os.write(descriptor, bytes(5000))
    return byte_count


def test_sigterm_stores_the_acknowledged_parts_of_a_write(start_cluster):
    cluster = start_cluster(1, 2)
    for attempt in range(3):
        cluster.start()
        names = [f"{attempt}-{index}" for index in range(16)]
        descriptors = [os.open(cluster.get_mount(0) / name, os.O_RDWR | os.O_CREAT | os.O_APPEND) for name in names]
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            byte_counts = executor.map(append_until_error, descriptors)
            time.sleep(0.2)
            kill_process(cluster.get_mount_pid(0), signal.SIGTERM)
        for descriptor in descriptors:
            LIBC.close(descriptor)
        for name, byte_count in zip(names, byte_counts):
            assert os.stat(cluster.get_mount(1) / name).st_size >= byte_count


@contextlib.contextmanager
def buffer_write_in_outage(cluster, path) -> Iterator[subprocess.Popen]:
    """Yields the process of a mount at `path`, with a lock and a buffered write. The server is down."""
    # The kernel sends SIGCONT to a process group when its parent exits, so the mount gets a session of its own.
    with subprocess.Popen([HLFS_BINARY, "mount", "-f", "--config", cluster.client_config, path],
                          start_new_session=True) as process, contextlib.ExitStack() as stack:
        stack.callback(process.kill)
        wait_until(lambda: is_mounted(path))
        writer = stack.enter_context(subprocess.Popen([sys.executable, "-c", LOCKING_WRITER_SCRIPT, path / "file"],
                                                      bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        stack.callback(process.kill)  # The writer's close waits for it.
        assert writer.stdout.readline() == b"\n"
        cluster.kill_server(0)
        writer.stdin.write(b"\n")
        assert writer.stdout.readline() == b"\n"
        yield process


def take_lock_from_paused_mount(cluster, pid: int) -> None:
    with pause_processes(pid):
        cluster.start()
        with open(cluster.get_mount(0) / "file") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            assert file.read() == "", f"the mount with {pid=} has run before its lock expired"


def test_exit_status_reports_a_failed_flush(start_cluster, mount_point):  # noqa: F811
    """The mount's lock expires before its write reaches the server."""
    cluster = start_cluster(1, 1)
    with buffer_write_in_outage(cluster, mount_point) as process:
        process.terminate()
        wait_until(lambda: not is_mounted(mount_point))
        take_lock_from_paused_mount(cluster, process.pid)
        assert process.wait(timeout=120) == 1
    assert (cluster.get_mount(0) / "file").read_bytes() == b""


def test_exit_status_reports_a_write_that_failed_before_sigterm(start_cluster, mount_point):  # noqa: F811
    cluster = start_cluster(1, 1)
    with buffer_write_in_outage(cluster, mount_point) as process:
        take_lock_from_paused_mount(cluster, process.pid)
        assert (mount_point / "file").read_bytes() == b""  # Waits for the write.
        process.terminate()
        assert process.wait(timeout=120) == 1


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
