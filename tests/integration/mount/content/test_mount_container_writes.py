"""Writes to one file through two mounts whose callers are outside their PID namespaces."""
import fcntl
import mmap
import os

import pytest

from known_issues import expect_failure
from mount_support import MIB, requires_fuse
from test_mount_isolation import mount_in_pid_namespace
from test_mount_large_writes import BLOCK_BYTES, observe_sizes

pytestmark = requires_fuse


@pytest.fixture
def paths(mounted_cluster, directories, tmp_path):
    """The paths of one missing file on both mounts."""
    first, second = tmp_path / "first", tmp_path / "second"
    with mount_in_pid_namespace(mounted_cluster, first), mount_in_pid_namespace(mounted_cluster, second):
        yield [mount_point / directories[0].name / "file" for mount_point in (first, second)]


def test_last_of_two_truncating_writers_sets_the_content(paths):
    with open(paths[0], "wb") as file:
        paths[1].write_bytes(b"first")
        file.write(b"second")
    assert paths[1].read_bytes() == b"second"


def test_writers_overwrite_new_records_under_a_lock_file(paths):
    with open(paths[0], "wb") as first, open(paths[1], "wb") as second:
        for offset in range(0, 80, 4):
            for file, record in [(first, b"aaaa"), (second, b"bbbb")]:
                with open(f"{file.name}.lock", "w") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX)
                    os.pwrite(file.fileno(), record, offset)
                    os.fsync(file)
    assert paths[0].read_bytes() == b"bbbb" * 20


def test_appends_under_a_lock_file_keep_the_order_of_their_locks(paths):
    """The mount holds each record for a further part of its call, whose length it cannot read."""
    records = [letter * (MIB - 100) for letter in (b"a", b"b")]
    with open(paths[0], "ab", buffering=0) as first, open(paths[1], "ab", buffering=0) as second, \
            open(f"{paths[0]}.lock", "w") as first_lock, open(f"{paths[1]}.lock", "w") as second_lock:
        for _ in range(5):
            for file, lock, record in zip((first, second), (first_lock, second_lock), records):
                fcntl.flock(lock, fcntl.LOCK_EX)
                file.write(record)
                fcntl.flock(lock, fcntl.LOCK_UN)
    assert paths[0].read_bytes()[::len(records[0])] == b"ab" * 5


def test_rwf_append_keeps_the_append_of_another_mount(paths):
    with open(paths[0], "wb") as file:
        paths[1].write_bytes(b"first")
        os.pwritev(file.fileno(), [b"second"], 0, os.RWF_APPEND)
    with expect_failure("unreadable-append"):
        assert paths[1].read_bytes() == b"firstsecond"


def test_write_of_one_block_has_no_intermediate_size(paths, directories):
    sizes = observe_sizes(paths[0].parent, directories[1])
    with expect_failure("mount-write-is-divided", is_intermittent=True):
        assert sizes - {0} == {BLOCK_BYTES}


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_large_write_has_an_earlier_mtime_than_a_later_change(paths, directories, mode):
    data = mmap.mmap(-1, MIB)
    data.write(b"x" * MIB)
    late_count = 0
    for _ in range(20):
        with open(paths[0], mode, buffering=0) as file, open(directories[1] / "input", "wb", buffering=0) as later_file:
            file.write(data)
            later_file.write(b"x")
        late_count += paths[1].stat().st_mtime_ns > (directories[1] / "input").stat().st_mtime_ns
        paths[0].unlink()
    assert late_count == 0


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_held_write_keeps_a_later_mtime(paths, mode):
    data = mmap.mmap(-1, MIB)  # It is aligned, so its only request looks like the first of several.
    data.write(b"x" * MIB)
    for _ in range(20):
        with open(paths[0], mode, buffering=0) as file:
            file.write(data)
            os.utime(file.fileno(), (1000, 1000))
        status = paths[1].stat()
        assert (status.st_mtime, status.st_size) == (1000, MIB)
        paths[0].unlink()
