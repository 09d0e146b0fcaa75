"""A mount tells its own changes of a mapped file from those of another mount."""
import contextlib
import ctypes
import mmap
import os
import stat

import pytest

from local_cluster import wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_mount_mapped_writes import evict_page_bases

pytestmark = requires_fuse


@contextlib.contextmanager
def store_beyond_a_remote_truncation(directories):
    """Yields a file with a buffered store in its second page, which another mount has truncated to 10 bytes."""
    (directories[0] / "file").write_bytes(b"x" * 2 * mmap.PAGESIZE)
    with open(directories[0] / "file", "r+b", buffering=0) as file:
        file.read()
        LIBC.mmap.restype = ctypes.c_void_p  # mmap.mmap would close a duplicate of the descriptor, which flushes.
        address = LIBC.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(mmap.PAGESIZE))
        ctypes.memset(address, 1, 1)
        assert LIBC.munmap(ctypes.c_void_p(address), 1) == 0
        os.truncate(directories[1] / "file", 10)
        yield file


def test_chmod_follows_a_store_beyond_a_remote_truncation(directories):
    with store_beyond_a_remote_truncation(directories) as file:
        os.fchmod(file.fileno(), 0o400)
    assert stat.S_IMODE(os.stat(directories[1] / "file").st_mode) == 0o400
    assert (directories[1] / "file").read_bytes() == b"x" * 10


def test_descriptor_sees_a_remote_truncation_below_its_store(directories):
    with store_beyond_a_remote_truncation(directories) as file:
        os.fsync(file)
        wait_until(lambda: os.pread(file.fileno(), 100, 0) == b"x" * 10)


def test_extension_restores_no_bytes_of_a_remote_truncation_below_a_store(directories):
    with store_beyond_a_remote_truncation(directories) as file:
        os.fsync(file)
        file.truncate(2 * mmap.PAGESIZE)
        assert (directories[0] / "file").read_bytes()[:20] == b"x" * 10 + bytes(10)


@pytest.mark.native_only
def test_own_allocation_keeps_the_stores_in_a_page_whose_base_was_evicted(directories):
    with open(directories[0] / "matrix", "w+b") as file:
        file.truncate(2 * MIB)
        with mmap.mmap(file.fileno(), MIB) as mapping:
            mapping[:] = b"d" * MIB
            evict_page_bases(directories[0])
            os.pwrite(file.fileno(), b"footer", 2 * MIB - 6)  # The first write after many reads drops its page.
            os.pwrite(file.fileno(), b"header", 0)
            os.posix_fallocate(file.fileno(), 2 * MIB, MIB)
            mapping.flush()
    assert (directories[1] / "matrix").read_bytes()[:MIB] == b"header".ljust(MIB, b"d")
