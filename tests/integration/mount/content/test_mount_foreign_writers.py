"""Calls that must follow the writes which another mount has answered from its buffer."""
import contextlib
import os
import signal
import stat

import pytest

from fault_support import count_events
from local_cluster import import_hlfs, pause_processes
from mount_support import requires_fuse

pytestmark = requires_fuse

NOBODY_ID = 65534
RECORD = b"sample\tcoverage\n"


def expect_current_sizes(path, get_size):
    with open(path, "ab", buffering=0) as file:
        for record_count in range(1, 6):
            file.write(RECORD)
            assert get_size() == record_count * len(RECORD)


@pytest.mark.parametrize("call", ["stat", "fstat", "SEEK_END", "SEEK_HOLE"])
def test_size_includes_buffered_writes(directories, call):
    local, remote = (directory / "file" for directory in directories)
    with open(local, "ab"), open(remote, "rb", buffering=0) as file:
        expect_current_sizes(local, {"stat": lambda: remote.stat().st_size,
                                     "fstat": lambda: os.fstat(file.fileno()).st_size,
                                     "SEEK_END": lambda: file.seek(0, os.SEEK_END),
                                     "SEEK_HOLE": lambda: file.seek(0, os.SEEK_HOLE)}[call])


@pytest.mark.native_only
def test_size_in_the_library_includes_buffered_writes(mounted_cluster, directories):
    with import_hlfs().Client(mounted_cluster.directory / "client.conf") as client:
        expect_current_sizes(directories[0] / "file", lambda: client.stat(f"/{directories[0].name}/file").st_size)


def test_size_in_a_long_listing_includes_buffered_writes(mounted_cluster, directories):
    # The exec of a child would flush a descriptor of this process.
    ready_read, ready_write = os.pipe()
    if (pid := os.fork()) == 0:
        os.write(os.open(directories[0] / "file", os.O_CREAT | os.O_WRONLY), RECORD)
        os.write(ready_write, b"x")
        os.read(os.pipe()[0], 1)
    try:
        os.read(ready_read, 1)
        (entry,) = mounted_cluster.run_json("ls", "-l", f"/{directories[0].name}")
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    assert entry["size_bytes"] == len(RECORD)


def test_mtime_includes_buffered_writes(directories):
    local, remote = (directory / "file" for directory in directories)
    local.write_bytes(RECORD)
    os.utime(local, (1000, 1000))
    with open(local, "r+b", buffering=0) as file:
        file.write(RECORD)
        assert remote.stat().st_mtime > 1000


def test_name_changes_do_not_wait_for_a_writer(mounted_cluster, directories):
    local, remote = (directory / "file" for directory in directories)
    expired_count = count_events(mounted_cluster, "delegation.expired")
    with open(local, "wb"), pause_processes(mounted_cluster.get_mount_pid(0)):
        os.link(remote, directories[1] / "link")
        os.rename(directories[1] / "link", directories[1] / "renamed")
        os.chmod(remote, 0o600)
        os.unlink(directories[1] / "renamed")
    assert count_events(mounted_cluster, "delegation.expired") == expired_count


@contextlib.contextmanager
def act_as_nobody():
    os.seteuid(NOBODY_ID)
    try:
        yield
    finally:
        os.seteuid(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="the test changes its user")
@pytest.mark.parametrize("has_own_write", [False, True])
def test_earlier_write_keeps_the_bits_of_a_later_chmod(directories, has_own_write):
    local, remote = (directory / "program" for directory in directories)
    with open(local, "wb", buffering=0) as file, open(remote, "r+b", buffering=0) as other_file:
        with act_as_nobody():
            file.write(b"program")
        if has_own_write:  # The mode would travel with this write.
            os.pwrite(other_file.fileno(), b"data", 100)
        os.fchmod(other_file.fileno(), 0o6755)
    assert stat.S_IMODE(remote.stat().st_mode) == 0o6755


def test_earlier_append_precedes_an_allocation(directories):
    local, remote = (directory / "file" for directory in directories)
    with open(local, "ab", buffering=0) as file, open(remote, "r+b", buffering=0) as other_file:
        file.write(RECORD)
        os.posix_fallocate(other_file.fileno(), 0, 100)
    assert remote.read_bytes() == RECORD.ljust(100, b"\0")
