"""Appends of two mounts that the kernel divides, or whose flags it does not pass on."""
import ctypes
import fcntl
import mmap
import os
import resource
import signal
import time

import pytest

from known_issues import expect_failure
from mount_support import LIBC, MIB, requires_fuse
from test_mount_concurrent_content import PAGE_SIZE, iterate_until_deadline, repeat_call, run_processes

pytestmark = requires_fuse

RWF_NOAPPEND = 0x20


def open_for_appending(path, flags):
    """With O_RDWR in `flags`, the descriptor uses the page cache on every kernel."""
    descriptor = os.open(path, flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_APPEND)
    return descriptor


def write_in_vectors(descriptor, record):
    return os.writev(descriptor, [record[offset:offset + 10] for offset in range(0, len(record), 10)])


@pytest.mark.parametrize("flags, length, write_function", [
    (os.O_RDWR, 3000, os.write), (os.O_RDWR, 10_000, write_in_vectors), (os.O_WRONLY, 10_000, write_in_vectors),
    (os.O_WRONLY, MIB, os.write), (os.O_RDWR | os.O_DIRECT, 3 * MIB, os.write)])
def test_divided_append_stays_contiguous(directories, flags, length, write_function):
    def append_records(directory, record):
        descriptor = open_for_appending(directory / "file", flags)
        for index in iterate_until_deadline(64 * MIB // length):
            assert write_function(descriptor, record) == length
        os.close(descriptor)
        (directory / f"count-{record[0]}").write_text(str(index + 1))

    records = [b"a" * length, b"b" * length]
    (directories[0] / "file").touch()
    run_processes(*([append_records, *writer] for writer in zip(directories, records)),
                  *([repeat_call, lambda path: open(path, "ab").close(), path / "file"] for path in directories))
    content = (directories[0] / "file").read_bytes()
    assert sum(content[offset:offset + length] not in records for offset in range(0, len(content), length)) == 0
    for value in b"ab":
        assert content.count(value) == length * int((directories[0] / f"count-{value}").read_text())


@pytest.mark.parametrize("next_call", [os.fsync, lambda descriptor: os.close(os.dup(descriptor)),
                                       lambda descriptor: os.fsync(os.write(descriptor, b"end") and descriptor)],
                         ids=["fsync", "close", "write"])
def test_append_that_ends_at_an_invalid_address_keeps_its_bytes(directories, next_call):
    (directories[0] / "file").write_bytes(b"start")
    descriptor = open_for_appending(directories[0] / "file", os.O_RDWR)
    buffer = mmap.mmap(-1, 3 * PAGE_SIZE)
    buffer.write(b"x" * len(buffer))
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert LIBC.mprotect(ctypes.c_void_p(address + 2 * PAGE_SIZE), PAGE_SIZE, 0) == 0
    length = LIBC.write(descriptor, ctypes.c_void_p(address), len(buffer))
    assert 0 < length < len(buffer)
    next_call(descriptor)
    assert (directories[1] / "file").read_bytes().removesuffix(b"end") == b"start" + b"x" * length
    os.close(descriptor)


def test_append_that_ends_at_the_file_size_limit_is_visible(directories):
    def append_record():
        descriptor = open_for_appending(directories[0] / "file", os.O_RDWR | os.O_CREAT)
        resource.setrlimit(resource.RLIMIT_FSIZE, (PAGE_SIZE, PAGE_SIZE))
        assert os.write(descriptor, bytes(2 * PAGE_SIZE)) == PAGE_SIZE
        assert os.fstat(descriptor).st_size == PAGE_SIZE

    run_processes([append_record])


@pytest.mark.parametrize("mode", ["wb", "r+b"])
def test_rwf_append_keeps_the_append_of_another_mount(directories, mode):
    (directories[0] / "file").touch()
    with open(directories[0] / "file", mode) as first, open(directories[1] / "file", mode) as second:
        for file, record in [(first, b"first"), (second, b"second")] * 10:
            os.pwritev(file.fileno(), [record], 0, os.RWF_APPEND | os.RWF_DSYNC)
    assert (directories[0] / "file").read_bytes() == b"firstsecond" * 10


@pytest.mark.native_only  # RWF_NOAPPEND needs Linux 6.9.
def test_rwf_noappend_writes_at_its_offset(directories):
    with open(directories[0] / "file", "ab", buffering=0) as file:
        file.write(b"old record")
        os.pwritev(file.fileno(), [b"new"], 0, RWF_NOAPPEND)
    assert (directories[1] / "file").read_bytes() == b"new record"


def test_reader_sees_an_append_across_pages_only_at_its_final_offset(directories):
    def append_records(directory, record):
        descriptor = open_for_appending(directory / "file", os.O_RDWR | os.O_DSYNC)
        repeat_call(os.write, descriptor, record)

    def copy_records(index, directory):
        descriptor = os.open(directory / "file", os.O_RDONLY)
        parts = [os.read(descriptor, 65536) for _ in iterate_until_deadline()]
        (directory / f"copy-{index}").write_bytes(b"".join(parts))

    (directories[0] / "file").write_bytes(b"x" * 32768)
    run_processes([append_records, directories[0], b"a" * 3000], [append_records, directories[1], b"b" * 3000],
                  *([copy_records, *reader] for reader in enumerate(2 * directories)))
    content = (directories[0] / "file").read_bytes()
    assert [content.startswith((directories[0] / f"copy-{index}").read_bytes()) for index in range(4)] == [True] * 4


def list_positions_after_appends(directories, lock_function, sync_function=os.fsync):
    positions = []
    with open(directories[0] / "file", "ab", 0) as first, open(directories[1] / "file", "ab", 0) as second:
        for file in [first, second] * 10:
            lock_function(file, fcntl.LOCK_EX)
            file.write(b"x")
            sync_function(file.fileno())
            positions.append(file.tell())
            lock_function(file, fcntl.LOCK_UN)
    return positions


def test_position_after_a_locked_append_is_its_end(directories):
    assert list_positions_after_appends(directories, fcntl.flock) == list(range(1, 21))


def test_position_after_a_synced_append_of_another_mount_is_its_end(directories):
    assert list_positions_after_appends(directories, lambda *_: None) == list(range(1, 21))


def test_position_after_an_unlocked_append_is_its_end(directories):
    positions = list_positions_after_appends(directories, lambda *_: None, sync_function=lambda _: None)
    with expect_failure("unlocked-append-position"):
        assert positions == list(range(1, 21))


def test_reader_sees_no_zeros_after_a_killed_append(directories):
    def append_until_killed():
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        if (pid := os.fork()) == 0:
            while True:
                write_in_vectors(descriptor, b"x" * 10_000)
        time.sleep(0.01)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        os.close(descriptor)

    def read_records():
        descriptor = os.open(path, os.O_RDONLY)
        for _ in iterate_until_deadline():
            assert 0 not in os.read(descriptor, 65536)

    path = directories[0] / "file"
    path.touch()
    with open(path, "rb") as file:
        run_processes([repeat_call, append_until_killed], [repeat_call, os.stat, path], *[[read_records]] * 2)
        assert file.read() == (directories[1] / "file").read_bytes()
