"""The parts of a write that a mount has collected, but not yet stored: their visibility, memory and shutdown."""
import concurrent.futures
import ctypes
import mmap
import os
import pathlib
import resource
import signal
import subprocess
import sys
import time

import pytest

from local_cluster import pause_processes, wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_mount_background_work import has_exited
from test_mount_lifecycle import is_mounted

pytestmark = requires_fuse

WRITER_SCRIPT = """
import contextlib, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | int(sys.argv[2]))
data = b"x" * (4 << 20)
byte_count = os.write(descriptor, data)
print(flush=True)
sys.stdin.readline()
with contextlib.suppress(OSError):
    while True:
        byte_count += os.write(descriptor, data)
print(byte_count)
"""


def write_until_invalid_address(descriptor: int) -> int:
    with mmap.mmap(-1, 3 * mmap.PAGESIZE) as source:
        source.write(b"x" * len(source))
        address = ctypes.addressof(ctypes.c_char.from_buffer(source))
        assert LIBC.mprotect(ctypes.c_void_p(address + 2 * mmap.PAGESIZE), mmap.PAGESIZE, 0) == 0
        return LIBC.write(descriptor, ctypes.c_void_p(address), len(source))


def write_near_file_size_limit(descriptor: int) -> int:
    former_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (8 * MIB, former_limits[1]))
    try:
        return os.write(descriptor, b"x" * (6 * MIB))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, former_limits)


@pytest.mark.parametrize("write_data", [write_until_invalid_address, write_near_file_size_limit])
def test_fstat_includes_a_write_that_has_returned(directories, write_data):
    for name in map(str, range(10)):
        with open(directories[0] / name, "wb") as file:
            written_count = write_data(file.fileno())
            assert os.fstat(file.fileno()).st_size == written_count
        os.unlink(directories[0] / name)


def test_direct_read_includes_a_short_write(directories):
    for name in map(str, range(10)):
        descriptor = os.open(directories[0] / name, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        with open(descriptor, "wb"):
            os.ftruncate(descriptor, MIB)
            assert write_until_invalid_address(descriptor) == 2 * mmap.PAGESIZE
            assert os.pread(descriptor, 2 * mmap.PAGESIZE, 0) == b"x" * (2 * mmap.PAGESIZE)


@pytest.mark.parametrize("flags", [0, os.O_APPEND | os.O_SYNC], ids=["buffered", "synchronous"])
def test_sigterm_in_an_outage_unmounts_and_keeps_a_blocked_write(start_cluster, flags):
    cluster = start_cluster(1, 2)
    command = [sys.executable, "-c", WRITER_SCRIPT, cluster.get_mount(0) / "file", str(flags)]
    with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"\n"
        with pause_processes(cluster.get_server_pid(0)):
            writer.stdin.write(b"\n")
            time.sleep(2)  # The writer fills the file's buffer. The assertions also hold if it is slower.
            os.kill(cluster.get_mount_pid(0), signal.SIGTERM)
            wait_until(lambda: not is_mounted(cluster.get_mount(0)), timeout=40)
        written_count = int(writer.stdout.readline())
    wait_until(lambda: has_exited(cluster.get_mount_pid(0)), timeout=120)
    assert os.stat(cluster.get_mount(1) / "file").st_size >= written_count


@pytest.mark.native_only
def test_blocked_writers_keep_the_memory_of_a_mount_bounded(start_cluster):
    writer_count = 160
    cluster = start_cluster(1, 1)
    descriptors = [os.open(cluster.get_mount(0) / str(index), os.O_WRONLY | os.O_CREAT)
                   for index in range(writer_count)]
    data = b"x" * (4 * MIB)
    for descriptor in descriptors:
        os.pwrite(descriptor, b"x", 0)
    with concurrent.futures.ThreadPoolExecutor(writer_count) as executor, pause_processes(cluster.get_server_pid(0)):
        written_counts = executor.map(lambda descriptor: os.write(descriptor, data), descriptors)
        time.sleep(5)
        page_count = int(pathlib.Path(f"/proc/{cluster.get_mount_pid(0)}/statm").read_text().split()[1])
    for descriptor in descriptors:
        os.close(descriptor)
    assert set(written_counts) == {len(data)}
    resident_mib = page_count * mmap.PAGESIZE // MIB
    print(f"resident_mib={resident_mib}")
    # The client's buffer, two copies of the collected parts, one request per writer, and a margin.
    assert resident_mib < 256 + 2 * 64 + writer_count + 256
