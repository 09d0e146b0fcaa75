"""Files at the limits of the interface survive a move off removed servers, and stop no server."""
import errno
import fcntl
import os

from mount_support import expect_errno, requires_fuse

pytestmark = requires_fuse

MAXIMUM_SIZE = 2**63 - 1
XATTR_VALUE = bytes(range(256)) * 256
FRAGMENTS = {**{offset: b"x" for offset in range(0, 900, 3)}, **{index << 22: b"y" * 16_000 for index in range(1, 600)}}
SYMLINK_TARGET = b"\xff" * 4095
TIMES_NS = (-9_214_560_000 * 10**9 + 1, 9_214_646_400 * 10**9 + 1)  # The first days of 1678 and 2262.


def create_extreme_files(directory):
    with open(directory / "sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"last", MAXIMUM_SIZE - 4)
    with open(directory / "fragmented", "wb", buffering=0) as file:
        for offset, data in FRAGMENTS.items():
            os.pwrite(file.fileno(), data, offset)
    (directory / "xattrs").touch()
    for index in range(256):
        os.setxattr(directory / "xattrs", f"user.{index:0250}", XATTR_VALUE)
    expect_errno(errno.ENOSPC, os.setxattr, directory / "xattrs", "user.more", b"")
    os.utime(directory / "xattrs", ns=TIMES_NS)
    os.symlink(SYMLINK_TARGET, directory / ("s" * 255))


def check_extreme_files(directory):
    with open(directory / "sparse", "rb", buffering=0) as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == MAXIMUM_SIZE - MAXIMUM_SIZE % 4096
        assert os.pread(file.fileno(), 6, MAXIMUM_SIZE - 6) == b"\0\0last"
    with open(directory / "fragmented", "rb", buffering=0) as file:
        for offset, data in FRAGMENTS.items():
            assert os.pread(file.fileno(), len(data), offset) == data
    names = os.listxattr(directory / "xattrs")
    assert [os.getxattr(directory / "xattrs", name) for name in names] == [XATTR_VALUE] * 256
    status = os.stat(directory / "xattrs")
    assert (status.st_atime_ns, status.st_mtime_ns) == TIMES_NS
    assert os.readlink(os.fsencode(directory / ("s" * 255))) == SYMLINK_TARGET


def test_extreme_files_locks_and_unlinked_files_outlive_all_original_servers(start_cluster):
    cluster = start_cluster(3, 2)
    first, second = cluster.get_mount(0), cluster.get_mount(1)
    create_extreme_files(first)
    with open(first / "unlinked", "w+b", buffering=0) as unlinked, open(first / "locked", "wb") as locked:
        unlinked.write(XATTR_VALUE)
        os.fsync(unlinked.fileno())
        (second / "unlinked").unlink()
        for offset in range(0, 1000, 2):
            fcntl.lockf(locked, fcntl.LOCK_EX, 1, offset)
        cluster.add_servers(3)
        for mount in (first, second):
            os.listdir(mount)  # An idle client learns of new servers only once a minute.
        cluster.run("server", "remove", 0, 1, 2)
        cluster.wait_for_rebalance()
        for server_id in range(3):
            cluster.kill_server(server_id)

        check_extreme_files(second)
        unlinked.write(b"end")
        os.fsync(unlinked.fileno())
        assert os.pread(unlinked.fileno(), 1 << 20, 0) == XATTR_VALUE + b"end"
        with open(second / "locked", "r+b") as other:
            expect_errno(errno.EAGAIN, fcntl.lockf, other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 998)
    os.truncate(second / "fragmented", 1)
    os.truncate(second / "sparse", 0)
    cluster.run("fsck", "--verify-content", "--compare-replicas", "--timeout", 120)
