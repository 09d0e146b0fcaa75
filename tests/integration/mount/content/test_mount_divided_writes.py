"""Calls that the kernel divides into several WRITE requests."""
import contextlib
import ctypes
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure

RECORD_OFFSET = mmap.PAGESIZE - 96
RECORD_BYTES = 200
WRITER_SCRIPT = f"""
import itertools, os, sys, threading
descriptor = os.open(sys.argv[1], int(sys.argv[3]))
print(flush=True)
def write_records():
    for index in itertools.count():
        os.pwrite(descriptor, bytes([index % 251]) * int(sys.argv[4]), {RECORD_OFFSET} + index * int(sys.argv[2]))
threading.Thread(target=write_records).start()
"""


@contextlib.contextmanager
def run_writer(path, stride=0, flags=os.O_WRONLY, length=RECORD_BYTES):
    command = [sys.executable, "-Sc", WRITER_SCRIPT, path, str(stride), str(flags), str(length)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
        try:
            assert writer.stdout.readline() == b"\n"
            yield
        finally:
            writer.terminate()


def test_terminated_writer_leaves_a_whole_overwrite(directories):
    for name in map(str, range(20)):
        (directories[0] / name).write_bytes(bytes(2 * mmap.PAGESIZE))
        with run_writer(directories[0] / name):
            time.sleep(0.05)
        content = (directories[1] / name).read_bytes()
        assert len(set(content[RECORD_OFFSET:RECORD_OFFSET + RECORD_BYTES])) == 1
        assert (directories[0] / name).read_bytes() == content


def test_terminated_writer_leaves_whole_appends(directories):
    for name in map(str, range(20)):
        (directories[0] / name).touch()
        with run_writer(directories[0] / name, flags=os.O_RDWR | os.O_APPEND, length=5000):
            time.sleep(0.05)
        content = (directories[0] / name).read_bytes()
        assert len(content) % 5000 == 0
        assert (directories[1] / name).read_bytes() == content


def test_terminated_writer_leaves_a_whole_extension(directories):
    sizes = set()
    for name in map(str, range(20)):
        (directories[0] / name).touch()
        with run_writer(directories[0] / name, stride=2 * mmap.PAGESIZE):
            time.sleep(0.05)
        sizes.add(os.stat(directories[1] / name).st_size % (2 * mmap.PAGESIZE))
    assert sizes <= {0, RECORD_OFFSET + RECORD_BYTES}


@pytest.mark.parametrize("flags, length", [(os.O_RDWR, 2 * mmap.PAGESIZE), (os.O_RDWR | os.O_APPEND, 5000),
                                           (os.O_WRONLY | os.O_APPEND, 3_000_000)],
                         ids=["pwrite", "cached_append", "direct_append"])
def test_terminated_writer_beside_a_reader_leaves_whole_writes(directories, flags, length):
    remainders = set()
    for name in map(str, range(20)):
        (directories[0] / name).write_bytes(bytes(RECORD_OFFSET))
        with open(directories[0] / name, "rb") as reader:
            with run_writer(directories[0] / name, 2 * length, flags, length):
                time.sleep(0.05)
            content = (directories[1] / name).read_bytes()
            assert (directories[0] / name).read_bytes() == reader.read() == content
        remainders.add((len(content) - RECORD_OFFSET) % length)
    with expect_failure("mount-write-is-divided", is_intermittent=True) if flags & os.O_APPEND \
            else contextlib.nullcontext():
        assert remainders == {0}


def test_write_from_a_mapping_of_its_own_range_does_not_stall(directories):
    content, offset, durations = os.urandom(1 << 20), (512 << 10) + 100, []
    for name in map(str, range(5)):
        (directories[1] / name).write_bytes(content)
        with open(directories[0] / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping.madvise(mmap.MADV_RANDOM)
            start_time = time.monotonic()
            assert os.pwrite(file.fileno(), mapping, offset) == len(content)
            durations.append(time.monotonic() - start_time)
    assert min(durations) < 2  # The timeout of a deadlock.


def test_terminated_writer_leaves_whole_writes_at_its_position(directories):
    sizes = set()
    for name in map(str, range(20)):
        (directories[0] / name).touch()
        with subprocess.Popen(["dd", "if=/dev/zero", f"of={directories[0] / name}", "bs=5000"]) as writer:
            time.sleep(0.05)
            writer.terminate()
        sizes.add(os.stat(directories[1] / name).st_size % 5000)
    with expect_failure("mount-write-is-divided", is_intermittent=True):
        assert sizes == {0}


def test_overwrite_that_ends_at_an_invalid_address_stores_its_short_count(directories):
    libc = ctypes.CDLL(None)
    source = mmap.mmap(-1, 2 * mmap.PAGESIZE)
    source.write(b"x" * len(source))
    address = ctypes.addressof(ctypes.c_char.from_buffer(source))
    assert libc.mprotect(ctypes.c_void_p(address + mmap.PAGESIZE), mmap.PAGESIZE, 0) == 0
    (directories[0] / "file").write_bytes(bytes(len(source)))
    with open(directories[0] / "file", "r+b", buffering=0) as file:
        count = libc.pwrite(file.fileno(), ctypes.c_void_p(address + RECORD_OFFSET), RECORD_BYTES,
                            ctypes.c_long(RECORD_OFFSET))
        assert count == mmap.PAGESIZE - RECORD_OFFSET
        expected = bytes(RECORD_OFFSET) + b"x" * count + bytes(mmap.PAGESIZE)
        assert os.pread(file.fileno(), len(expected), 0) == expected
    assert (directories[1] / "file").read_bytes() == expected


def test_completed_overwrite_from_an_absent_page_survives_a_kill(directories):
    for call in ("write(descriptor, data)", "writev(descriptor, [data])", "pwrite(descriptor, data, offset)"):
        (directories[0] / "file").write_bytes(b"x" * 2 * mmap.PAGESIZE)
        script = ("import mmap, os, sys\n"
                  "descriptor = os.open(sys.argv[1], os.O_WRONLY)\n"
                  "offset = os.lseek(descriptor, mmap.PAGESIZE - 200, os.SEEK_SET)\n"
                  "data = memoryview(mmap.mmap(-1, 2 * mmap.PAGESIZE))[mmap.PAGESIZE - 100:][:200]\n"
                  f"data[0] = 0; os.{call}; os.kill(os.getpid(), 9)")
        assert subprocess.call([sys.executable, "-Sc", script, directories[0] / "file"]) == -signal.SIGKILL
        assert (directories[1] / "file").read_bytes().count(0) == 200, call


def test_append_after_a_failed_one_returns_the_stored_count(directories):
    descriptor = os.open(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    record = os.urandom(1_500_000)
    try:
        os.truncate(directories[1] / "file", 2**63 - 1)
        with contextlib.suppress(OSError):
            os.write(descriptor, record)
        os.ftruncate(descriptor, 0)
        with contextlib.suppress(OSError):  # Reports the error.
            os.write(descriptor, b"x")
        os.ftruncate(descriptor, 0)
        assert os.write(descriptor, record) == len(record)
        assert (directories[1] / "file").read_bytes() == record
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
