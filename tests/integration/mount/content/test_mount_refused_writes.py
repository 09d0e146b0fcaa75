"""The kernel copies a write into its pages before the mount can refuse it."""
import contextlib
import errno
import fcntl
import mmap
import os

from local_cluster import pause_processes, wait_until
from mount_support import expect_errno, requires_fuse

pytestmark = requires_fuse

STORED_CONTENT = b"s" * 4 * mmap.PAGESIZE


@contextlib.contextmanager
def open_ignoring_close_error(path):
    """The close reports a write that was buffered before the mount knew of the expiry, if there is one."""
    file = open(path, "r+b", buffering=0)
    try:
        yield file
    finally:
        with contextlib.suppress(OSError):
            file.close()


def is_write_refused(file):
    try:
        os.pwrite(file.fileno(), STORED_CONTENT[:1], 0)
    except OSError:
        return True
    return False


def test_write_under_an_expired_lock_is_not_readable(start_cluster):
    cluster = start_cluster(1, 2)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    local.write_bytes(STORED_CONTENT)
    with open_ignoring_close_error(local) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with pause_processes(cluster.get_mount_pid(0)), open(remote, "rb") as other_file:
            fcntl.flock(other_file, fcntl.LOCK_SH)
        wait_until(lambda: is_write_refused(file))
        for offset, length in [(10, 20), (mmap.PAGESIZE, mmap.PAGESIZE), (100, 2 * mmap.PAGESIZE)]:
            assert os.pread(file.fileno(), len(STORED_CONTENT), 0) == STORED_CONTENT
            expect_errno(errno.EIO, os.pwrite, file.fileno(), b"r" * length, offset)
            assert os.pread(file.fileno(), len(STORED_CONTENT), 0) == STORED_CONTENT
        assert local.read_bytes() == STORED_CONTENT
