"""Writes through Linux AIO and io_uring, whose flags and offsets are not in the caller's registers."""
import contextlib
import ctypes
import errno
import fcntl
import os
import re

import pytest

from background_calls import repeat_in_background
from known_issues import expect_failure
from mount_support import LIBC, requires_fuse
from test_mount_concurrent_content import run_processes
from test_mount_isolation import (NOBODY, has_fusectl, mount_in_pid_namespace, require_namespaces,  # noqa: F401
                                  user_cluster, user_directory)
from test_mount_truncated_reads import PR_SET_DUMPABLE
from test_mount_write_completion import IORING_OP_WRITE, submit_writes, transfer_with_io_uring

pytestmark = requires_fuse


def write_with_io_uring(file, data, **options):
    return transfer_with_io_uring(IORING_OP_WRITE, file.fileno(), ctypes.create_string_buffer(data, len(data)),
                                  **options)


def test_aio_batch_appends_to_one_file_and_overwrites_another(directories):
    with open(directories[0] / "log", "wb") as log, open(directories[0] / "data", "wb") as data:
        for name in ("log", "data"):
            (directories[1] / name).write_bytes(b"first")
        assert submit_writes((log.fileno(), b"a", os.RWF_APPEND), (data.fileno(), b"b", 0),
                             (log.fileno(), b"c", os.RWF_APPEND | os.RWF_DSYNC)) == [1, 1, 1]
    assert [(directories[1] / name).read_bytes() for name in ("log", "data")] == [b"firstac", b"birst"]


def test_aio_batch_appends_through_two_descriptors(directories):
    with open(directories[0] / "file", "wb") as first, open(directories[0] / "file", "ab") as second:
        (directories[1] / "file").write_bytes(b"first")
        assert submit_writes((first.fileno(), b"a", os.RWF_APPEND), (second.fileno(), b"b", 0)) == [1, 1]
    assert (directories[1] / "file").read_bytes() == b"firstab"


@pytest.mark.parametrize("length", [1, 1_500_000])
def test_aio_batch_updates_the_header_and_appends_a_record(directories, length):
    header, foreign_record, record = (value * length for value in (b"h", b"f", b"r"))
    with open(directories[0] / "file", "wb") as file:
        (directories[1] / "file").write_bytes(bytes(length) + foreign_record)
        assert submit_writes((file.fileno(), header, 0), (file.fileno(), record, os.RWF_APPEND)) == [length] * 2
    assert (directories[1] / "file").read_bytes() == header + foreign_record + record


def test_aio_header_may_be_a_prefix_of_an_append_of_its_batch(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"0000")
        assert submit_writes((file.fileno(), b"0007 record", os.RWF_APPEND), (file.fileno(), b"0007", 0)) == [11, 4]
    assert (directories[1] / "file").read_bytes() == b"00070007 record"


def test_aio_write_that_equals_an_append_of_its_batch_is_refused(directories):
    (directories[1] / "file").write_bytes(b"first")
    with open(directories[0] / "file", "r+b", buffering=0) as file:
        assert file.read() == b"first"
        assert submit_writes((file.fileno(), b"a", os.RWF_APPEND), (file.fileno(), b"a", 0)) == [1, -errno.EOPNOTSUPP]
        assert os.pread(file.fileno(), 100, 0) == b"firsta"
    assert (directories[1] / "file").read_bytes() == b"firsta"


def test_aio_write_may_equal_an_append_of_its_batch(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(b"first")
        results = submit_writes((file.fileno(), b"a", os.RWF_APPEND), (file.fileno(), b"a", 0))
    with expect_failure("aio-write-that-equals-an-append-is-refused"):
        assert (results, (directories[1] / "file").read_bytes()) == ([1, 1], b"airsta")


def test_io_uring_rwf_append_keeps_the_append_of_another_mount(directories):
    with open(directories[0] / "file", "wb") as file:
        (directories[1] / "file").write_bytes(b"first")
        assert write_with_io_uring(file, b"second", flags=os.RWF_APPEND) == 6
    with expect_failure("unreadable-append", is_intermittent=True):
        assert (directories[1] / "file").read_bytes() == b"firstsecond"


def test_io_uring_overwrites_the_new_bytes_of_another_mount(directories):
    with open(directories[0] / "file", "wb") as file:
        (directories[1] / "file").write_bytes(b"first")
        assert write_with_io_uring(file, b"second", offset=0) == 6
    assert (directories[1] / "file").read_bytes() == b"second"


def test_io_uring_fills_the_holes_of_a_file_that_another_mount_writes(directories):
    with open(directories[0] / "file", "wb") as first, open(directories[1] / "file", "wb") as second:
        for offset in range(0, 400, 8):
            assert write_with_io_uring(second, b"bbbb", offset=offset + 4, flags=os.RWF_DSYNC) == 4
            assert write_with_io_uring(first, b"aaaa", offset=offset) == 4
    assert (directories[1] / "file").read_bytes() == b"aaaabbbb" * 50


@pytest.mark.parametrize("mode, length, record_count", [
    ("a+b", 9000, 150), ("ab", 1_100_000, 1),
    pytest.param("ab", 2_500_000, 12, marks=pytest.mark.native_only)])  # An emulated machine sends about 3 MB/s.
def test_divided_io_uring_appends_do_not_interleave(directories, mode, length, record_count):
    def append_records(index):
        with open(directories[index] / "log", mode) as file, open(os.open(file.name, os.O_DIRECT)) as reader:
            # Each read sends the buffered writes.
            with repeat_in_background(lambda _: os.pread(reader.fileno(), 1, 0)):
                for _ in range(record_count):
                    assert write_with_io_uring(file, records[index]) == length

    records = [b"a" * length, b"b" * length]
    run_processes([append_records, 0], [append_records, 1])
    content = (directories[0] / "log").read_bytes()
    whole_count = sum(content[offset:offset + length] in records for offset in range(0, len(content), length))
    assert whole_count == 2 * record_count


def check_no_write_is_overwritten(path, status_flags):
    with open(path, "ab") as file:
        fcntl.fcntl(file, fcntl.F_SETFL, status_flags)
        assert write_with_io_uring(file, b"a") == 1
        assert write_with_io_uring(file, b"c", offset=2) == 1
        result = write_with_io_uring(file, b"b")
    assert (result, path.read_bytes()) in [(1, b"abc"), (-errno.EOPNOTSUPP, b"a\0c")]


@pytest.mark.parametrize("status_flags", [0, os.O_DIRECT])
def test_io_uring_overwrites_nothing_after_a_write_at_another_offset(directories, status_flags):
    check_no_write_is_overwritten(directories[0] / "file", status_flags)


@pytest.mark.parametrize("status_flags", [0, os.O_NONBLOCK])
def test_untraceable_io_uring_overwrites_nothing(user_cluster, status_flags):  # noqa: F811
    def run_as_owner():
        os.setgid(NOBODY)
        os.setuid(NOBODY)
        LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(0))
        check_no_write_is_overwritten(user_cluster.get_mount(0) / "file", status_flags)

    run_processes([run_as_owner])


def test_io_uring_outside_the_pid_namespace_overwrites_nothing(start_cluster, tmp_path):
    with mount_in_pid_namespace(start_cluster(1), tmp_path / "mount"):
        check_no_write_is_overwritten(tmp_path / "mount/file", 0)


def test_pwrite_outside_the_pid_namespace_updates_a_header(start_cluster, tmp_path):
    path = tmp_path / "mount/file"
    with mount_in_pid_namespace(start_cluster(1), path.parent), contextlib.ExitStack() as stack:
        file = stack.enter_context(open(path, "ab", buffering=0))
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        file.write(b"header body")
        if [int(number) for number in re.findall(r"\d+", os.uname().release)] >= [6, 13]:
            stack.enter_context(expect_failure("io-uring-position-after-append", errno.EOPNOTSUPP,
                                               is_intermittent=True))
        os.pwrite(file.fileno(), b"HEADER", 0)
        assert path.read_bytes() == b"HEADER body"
