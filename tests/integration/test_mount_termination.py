"""A mount that is told to end stores all writes, and waits for nothing else."""
import concurrent.futures
import contextlib
import os
import signal
import subprocess
import sys
import time

from local_cluster import kill_process, pause_processes, wait_until
from mount_support import LIBC, requires_fuse
from test_mount_background_work import has_exited
from test_mount_lifecycle import is_mounted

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
