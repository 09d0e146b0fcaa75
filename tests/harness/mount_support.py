"""Shared by the tests of the mount."""
import ctypes
import mmap
import os
import pathlib
import struct
import time

import pytest

MIB = 1 << 20

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_OPENAT2 = 425, 426, 437
IORING_OP_OPENAT, IORING_OP_RENAMEAT = 18, 35
IORING_OFF_SQES, IOSQE_ASYNC, IORING_ENTER_GETEVENTS = 0x10000000, 16, 1

requires_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="/dev/fuse is not accessible")


def expect_errno(expected_errno, function, *arguments):
    with pytest.raises(OSError) as raised:
        function(*arguments)
    assert raised.value.errno == expected_errno


def get_working_directory():
    """Returns None where getcwd fails. Unlike os.getcwd, this never falls back to a search through ".."."""
    path = os.readlink("/proc/self/cwd")
    return None if path.endswith(" (deleted)") else pathlib.Path(path)


def get_node_id(path):
    """Returns bytes that identify the kernel's inode. A mount never gives two inodes the same id."""
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 8 + 128)
    if LIBC.name_to_handle_at(AT_FDCWD, os.fsencode(path), handle, ctypes.byref(ctypes.c_int()), 0) != 0:
        raise OSError(ctypes.get_errno(), f"name_to_handle_at failed for {path}")
    return handle.raw


def create_files_until_eviction(directory):
    """For a mount with --max-inodes below 200. A lookup postpones a file's eviction, so each is tried once."""
    node_ids = {}
    for index in range(400):
        os.mknod(directory / str(index))
        node_ids[directory / str(index)] = get_node_id(directory / str(index))
    for path, node_id in node_ids.items():
        if get_node_id(path) != node_id:
            return
        time.sleep(0.5)
    pytest.fail(f"none of {len(node_ids)} inodes was evicted")


def call_kernel(number, *arguments):
    result = LIBC.syscall(number, *(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"system call {number} failed")
    return result


def open_with_openat2(path, flags):
    return call_kernel(SYS_OPENAT2, AT_FDCWD, os.fsencode(path), struct.pack("3Q", flags, 0, 0), 24)


def submit_to_io_uring(opcode, descriptor, path, length=0, second_path=None, flags=0):
    """Runs one operation on a kernel thread of a new ring, and returns its result."""
    parameters = ctypes.create_string_buffer(120)
    try:
        ring = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
    except OSError as error:
        pytest.skip(f"io_uring is unavailable: {error}")
    fields = struct.unpack("30I", parameters.raw)
    tail_offset, completion_offset = fields[11], fields[25]
    paths = [ctypes.create_string_buffer(os.fsencode(value or "")) for value in (path, second_path)]
    with mmap.mmap(ring, mmap.PAGESIZE) as queues, mmap.mmap(ring, 64, offset=IORING_OFF_SQES) as entry:
        struct.pack_into("BBHiQQiI", entry, 0, opcode, IOSQE_ASYNC, 0, descriptor,
                         ctypes.addressof(paths[1]) if second_path else 0, ctypes.addressof(paths[0]), length, flags)
        struct.pack_into("I", queues, tail_offset, 1)
        call_kernel(SYS_IO_URING_ENTER, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0)
        _, result = struct.unpack_from("Qi", queues, completion_offset)
    os.close(ring)
    if result < 0:
        raise OSError(-result, f"io_uring opcode {opcode} failed")
    return result


def open_with_io_uring(path, flags):
    return submit_to_io_uring(IORING_OP_OPENAT, AT_FDCWD, path, flags=flags)


def rename_with_io_uring(source, target, *, src_dir_fd=AT_FDCWD, dst_dir_fd=AT_FDCWD):
    submit_to_io_uring(IORING_OP_RENAMEAT, src_dir_fd, source, dst_dir_fd, target)
