"""What is stored after a write has failed or completed, and after a mount has stopped."""
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import kill_process, pause_processes, wait_until
from mount_support import (IORING_ENTER_GETEVENTS, IORING_OFF_SQES, LIBC, SYS_IO_URING_ENTER, SYS_IO_URING_SETUP,
                           call_kernel, expect_errno, requires_fuse)
from test_mount_appends import open_for_appending, write_in_vectors

pytestmark = requires_fuse

SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 207, 208, 209
IOCB_CMD_PWRITE = 1
IORING_OP_READ, IORING_OP_WRITE = 22, 23
MAXIMUM_FILE_SIZE = 2**63 - 1


def test_failed_direct_write_does_not_truncate(directories):
    """fuse_direct_IO then sends the size that the kernel has cached."""
    descriptor = open_for_appending(directories[0] / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.truncate(directories[1] / "file", MAXIMUM_FILE_SIZE)
    with pytest.raises(OSError, match="File too large"):
        os.write(descriptor, b"x")
        os.lseek(descriptor, 0, os.SEEK_HOLE)  # Sends the append, and leaves its error to the next one.
        os.write(descriptor, b"x")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert os.stat(directories[1] / "file").st_size == MAXIMUM_FILE_SIZE


def submit_writes(*writes):
    """Submits each (descriptor, data, flags) at offset 0 in one call of Linux AIO, and returns their results."""
    context, count = ctypes.c_ulong(), len(writes)
    buffers = [ctypes.create_string_buffer(data) for _, data, _ in writes]
    requests = [struct.pack("12xIHxxIQQ24x", flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data))
                for (descriptor, data, flags), buffer in zip(writes, buffers)]
    events = ctypes.create_string_buffer(32 * count)
    call_kernel(SYS_IO_SETUP, count, ctypes.byref(context))
    call_kernel(SYS_IO_SUBMIT, context, count, (ctypes.c_char_p * count)(*requests))
    call_kernel(SYS_IO_GETEVENTS, context, count, count, events, 0)
    call_kernel(SYS_IO_DESTROY, context)
    return [result for result, in struct.iter_unpack("16xq8x", events)]


def write_asynchronously(descriptor, data, flags):
    return submit_writes((descriptor, data, flags))[0]


@pytest.mark.parametrize("open_flags, write_flags", [(os.O_DSYNC, 0), (os.O_SYNC, 0), (0, os.RWF_DSYNC)])
def test_completed_asynchronous_dsync_write_is_stored(directories, open_flags, write_flags):
    (directories[0] / "file").write_bytes(b"old")
    with open(os.open(directories[0] / "file", os.O_RDWR | os.O_DIRECT | open_flags)) as file:
        assert write_asynchronously(file.fileno(), b"new", write_flags) == 3
        assert (directories[1] / "file").read_bytes() == b"new"


def test_asynchronous_rwf_append_keeps_the_append_of_another_mount(directories):
    with open(directories[0] / "file", "wb") as file:
        (directories[1] / "file").write_bytes(b"first")
        assert write_asynchronously(file.fileno(), b"second", os.RWF_APPEND) == 6
    assert (directories[1] / "file").read_bytes() == b"firstsecond"


def test_sigterm_flushes_shared_mappings(start_cluster):
    cluster = start_cluster(3, 2)
    (cluster.get_mount(0) / "file").write_bytes(b"old")
    with open(cluster.get_mount(0) / "file", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        mapping[:] = b"new"
        kill_process(cluster.get_mount_pid(0), signal.SIGTERM)
    assert (cluster.get_mount(1) / "file").read_bytes() == b"new"


def test_syncfs_commits_the_writes_of_open_files(start_cluster):
    """The mount is killed, because a stat or an open on another one would recall its writes."""
    cluster = start_cluster(1, 1)
    descriptor = os.open(cluster.get_mount(0) / "file", os.O_WRONLY | os.O_CREAT)
    try:
        os.write(descriptor, b"data")
        assert LIBC.syncfs(descriptor) == 0
        kill_process(cluster.get_mount_pid(0))
    finally:
        LIBC.close(descriptor)
    size = cluster.run_json("info", "/file")["size_bytes"]
    with expect_failure("syncfs-skips-buffered-writes", is_intermittent=True):
        assert size == 4


def test_open_after_syncfs_sees_the_writes_of_open_files(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"data")
        assert LIBC.syncfs(file.fileno()) == 0
        assert (directories[1] / "file").read_bytes() == b"data"


def test_flush_keeps_a_later_mtime_of_another_mount(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"data")
        time.sleep(0.5)  # The home cannot order the two calls within the transit time of the write.
        os.utime(directories[1] / "file", (1000, 1000))
    assert os.stat(directories[1] / "file").st_mtime == 1000


def test_write_replaces_an_earlier_mtime_of_another_mount(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"data")
        os.utime(directories[1] / "file", (1000, 1000))
        file.write(b"data")
    assert os.stat(directories[1] / "file").st_mtime > 2000


def test_failed_asynchronous_append_does_not_truncate(directories):
    descriptor = os.open(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.truncate(directories[1] / "file", MAXIMUM_FILE_SIZE)
    with contextlib.suppress(OSError):  # The kernel refuses the write once it has the new size.
        os.write(descriptor, b"x")
    os.lseek(descriptor, 0, os.SEEK_HOLE)
    result = write_asynchronously(descriptor, b"x", 0)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert (result, os.stat(directories[1] / "file").st_size) == (-errno.EFBIG, MAXIMUM_FILE_SIZE)


def transfer_with_io_uring(opcode, descriptor, buffer, offset=-1, flags=0):
    """Reads or writes `buffer`, by default at the descriptor's position, and returns the result of the completion."""
    parameters = ctypes.create_string_buffer(120)
    ring = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
    fields = struct.unpack("30I", parameters.raw)
    tail_offset, completion_offset = fields[11], fields[25]
    with mmap.mmap(ring, mmap.PAGESIZE) as queues, mmap.mmap(ring, 64, offset=IORING_OFF_SQES) as entry:
        struct.pack_into("B3xiqQii", entry, 0, opcode, descriptor, offset, ctypes.addressof(buffer), len(buffer), flags)
        struct.pack_into("I", queues, tail_offset, 1)
        call_kernel(SYS_IO_URING_ENTER, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0)
        _, result = struct.unpack_from("Qi", queues, completion_offset)
    os.close(ring)
    return result


def write_twice_with_io_uring(path, flags):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | flags), "wb") as file:
        fcntl.fcntl(file, fcntl.F_SETFL, flags & ~os.O_APPEND)
        return [transfer_with_io_uring(IORING_OP_WRITE, file.fileno(), ctypes.create_string_buffer(data, 3))
                for data in (b"aaa", b"bbb")]


def test_io_uring_advances_the_position(directories):
    assert write_twice_with_io_uring(directories[0] / "file", 0) == [3, 3]
    buffer = ctypes.create_string_buffer(3)
    with open(os.open(directories[1] / "file", os.O_RDWR | os.O_APPEND)) as file:
        for expected in (b"aaa", b"bbb"):
            assert (transfer_with_io_uring(IORING_OP_READ, file.fileno(), buffer), buffer.raw) == (3, expected)


@pytest.mark.parametrize("flags", [os.O_APPEND, os.O_APPEND | os.O_DIRECT], ids=["buffered", "direct"])
def test_io_uring_advances_the_position_after_o_append_is_cleared(directories, flags):
    results = write_twice_with_io_uring(directories[0] / "file", flags)
    assert (results, (directories[1] / "file").read_bytes()) in [([3, 3], b"aaabbb"), ([3, -errno.EOPNOTSUPP], b"aaa")]
    with expect_failure("io-uring-position-after-append", is_intermittent=True):
        assert (directories[1] / "file").read_bytes() == b"aaabbb"


def test_divided_append_fails_at_once_after_the_lock_was_lost(start_cluster):
    def is_write_refused():
        return LIBC.write(descriptor, b"x", 1) < 0

    cluster = start_cluster(1, 2)
    descriptor = os.open(cluster.get_mount(0) / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with pause_processes(cluster.get_mount_pid(0)), open(cluster.get_mount(1) / "file") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    wait_until(is_write_refused)
    try:
        expect_errno(errno.EIO, write_in_vectors, descriptor, bytes(3000))
    finally:
        LIBC.close(descriptor)


MAPPING_SCRIPT = """
import mmap, signal, sys
with open(sys.argv[1], "r+b") as file:
    mapping = mmap.mmap(file.fileno(), 0)
mapping[:3] = b"new"
print(flush=True)
signal.pause()
"""


def test_killed_process_with_a_dirty_mapping_ends_in_an_outage(start_cluster):
    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "file"
    path.write_bytes(b"old")
    with subprocess.Popen([sys.executable, "-c", MAPPING_SCRIPT, path], stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        with pause_processes(cluster.get_server_pid(0)):
            process.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=25)
            status = process.poll()
    with expect_failure("killed-mapper-hangs", is_intermittent=True):
        assert status == -signal.SIGKILL


def read_first_byte_after_later_write(directories, initial_size):
    offset = 8 << 20
    with open(directories[0] / "file", "wb") as writer, open(directories[1] / "file", "rb") as reader:
        writer.truncate(initial_size)
        os.pwrite(writer.fileno(), b"1", 0)
        os.pwrite(writer.fileno(), b"2" * offset, offset)
        wait_until(lambda: os.pread(reader.fileno(), 1, offset) == b"2", poll_seconds=0.001)
        return os.pread(reader.fileno(), 1, 0)


@pytest.mark.native_only
def test_reader_that_sees_a_write_sees_the_earlier_one_before_a_gap(directories):
    assert read_first_byte_after_later_write(directories, 0) == b"1"


@pytest.mark.native_only
def test_reader_that_sees_a_write_sees_the_earlier_one_within_the_size(directories):
    assert read_first_byte_after_later_write(directories, 1) == b"1"


@pytest.mark.native_only
def test_reader_that_sees_a_write_sees_the_earlier_one_in_a_cached_page(directories):
    offset, outdated_count = 8 << 20, 0
    for name in map(str, range(20)):
        with open(directories[0] / name, "wb") as writer:
            writer.truncate(2 * offset)
            with open(directories[1] / name, "rb") as reader:
                os.pread(reader.fileno(), 1, 0)
                os.pwrite(writer.fileno(), b"1", 0)
                os.pwrite(writer.fileno(), b"2" * offset, offset)
                time.sleep(0.2)
                is_later_visible = os.pread(reader.fileno(), 1, offset) == b"2"
                outdated_count += is_later_visible and os.pread(reader.fileno(), 1, 0) != b"1"
    with expect_failure("later-write-is-visible-first", is_intermittent=True):
        assert outdated_count == 0


@pytest.mark.native_only
def test_reader_that_sees_a_merged_write_sees_the_earlier_one(directories):
    block_bytes = 4 << 20
    with open(directories[0] / "file", "wb") as writer:
        writer.truncate(3 * block_bytes)
        with open(os.open(directories[1] / "file", os.O_DIRECT)) as reader:
            os.pwrite(writer.fileno(), b"1", 0)
            os.pwrite(writer.fileno(), b"2", 2 * block_bytes)
            os.pwrite(writer.fileno(), b"3" * (block_bytes - 1), 1)
            wait_until(lambda: os.pread(reader.fileno(), 1, 1) == b"3", poll_seconds=0.001)
            second_byte = os.pread(reader.fileno(), 1, 2 * block_bytes)
    with expect_failure("later-write-is-visible-first", is_intermittent=True):
        assert second_byte == b"2"
