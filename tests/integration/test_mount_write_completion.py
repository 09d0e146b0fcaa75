"""What is stored after a write has failed or completed, and after a mount has stopped."""
import contextlib
import ctypes
import mmap
import os
import signal
import struct
import time

import pytest

from known_issues import expect_failure
from local_cluster import kill_process
from mount_support import LIBC, call_kernel, requires_fuse
from test_mount_appends import open_for_appending

pytestmark = requires_fuse

SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 207, 208, 209
IOCB_CMD_PWRITE = 1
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


def write_asynchronously(descriptor, data, flags):
    """Writes at offset 0 through Linux AIO, and returns the result of the completion."""
    context, buffer, event = ctypes.c_ulong(), ctypes.create_string_buffer(data), ctypes.create_string_buffer(32)
    request = struct.pack("12xIHxxIQQ24x", flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data))
    call_kernel(SYS_IO_SETUP, 1, ctypes.byref(context))
    call_kernel(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(request)))
    call_kernel(SYS_IO_GETEVENTS, context, 1, 1, event, 0)
    call_kernel(SYS_IO_DESTROY, context)
    return struct.unpack("16xq8x", event)[0]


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
    with expect_failure("unreadable-append"):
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


def test_syncfs_flushes_open_files(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"data")
        assert LIBC.syncfs(file.fileno()) == 0
        with expect_failure("syncfs-skips-buffered-writes"):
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
