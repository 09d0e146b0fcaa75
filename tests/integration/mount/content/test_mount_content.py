"""Descriptors and mappings of one file, on one mount and on two."""
import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import sqlite3
import subprocess
import sys

import pytest

from local_cluster import wait_until
from mount_support import MIB, expect_errno


@pytest.fixture
def open_file(directories):
    """Returns a function (mount_index, mode) that opens one file of 64 KiB without buffering."""
    (directories[0] / "file").write_bytes(b"." * 65536)
    with contextlib.ExitStack() as stack:
        yield lambda index, mode: stack.enter_context(open(directories[index] / "file", mode, buffering=0))


def map_file(file):
    return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_WRITE if file.writable() else mmap.ACCESS_READ)


@pytest.mark.parametrize("mode", ["r+b", "a+b"])
@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf, lambda file, mode: fcntl.lockf(file, mode, 1, 99)],
                         ids=["flock", "whole_file", "other_byte"])
def test_mapped_counter_under_a_lock_loses_no_update(open_file, mode, lock_function):
    files = [open_file(index, mode) for index in range(2)]
    with map_file(files[0]) as first_mapping, map_file(files[1]) as second_mapping:
        for file, mapping in list(zip(files, [first_mapping, second_mapping])) * 20:
            lock_function(file, fcntl.LOCK_EX)
            mapping[0] += 1
            lock_function(file, fcntl.LOCK_UN)
    assert open_file(0, "rb").read(1)[0] == ord(".") + 40


@pytest.mark.parametrize("release_lock", [lambda file: file.close(), lambda file: fcntl.flock(file, fcntl.LOCK_SH)],
                         ids=["close", "conversion"])
def test_lock_of_a_read_only_descriptor_covers_the_mapping_of_another(open_file, release_lock):
    lock_file, reader = open_file(0, "rb"), open_file(1, "rb")
    with map_file(open_file(0, "r+b")) as mapping:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        mapping[:3] = b"new"
        release_lock(lock_file)
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert reader.read(3) == b"new"


def test_stores_of_two_mounts_to_one_page_are_merged(open_file):
    with map_file(open_file(0, "r+b")) as first, map_file(open_file(1, "r+b")) as second:
        writer = open_file(1, "r+b")
        first[0:2], second[2:4] = b"AA", b"BB"
        os.pwrite(writer.fileno(), b"CC", 4)
        second.flush()
        first.flush()
        assert open_file(1, "rb").read(7) == b"AABBCC."


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_DIRECT])
def test_write_and_store_to_one_page_keep_their_order(directories, open_file, flags):
    descriptor = os.open(directories[0] / "file", flags)
    with map_file(open_file(0, "r+b")) as mapping:
        mapping[:4] = b"MMMM"
        os.pwrite(descriptor, b"WRITE", 2)
        os.fsync(descriptor)
        assert mapping[:8] == b"MMWRITE."
        mapping[6:7] = b"."
    os.close(descriptor)
    assert open_file(1, "rb").read(8) == b"MMWRIT.."


@pytest.mark.parametrize("operation", ["truncate", "punch_hole"])
def test_store_restores_a_byte_that_was_zeroed(open_file, operation):
    file = open_file(0, "r+b")
    with map_file(file) as mapping:
        assert mapping[:4] == b"...."
        if operation == "truncate":
            file.truncate(1)
            file.truncate(65536)
        else:
            assert ctypes.CDLL(None).fallocate(file.fileno(), 3, ctypes.c_long(1), ctypes.c_long(3)) == 0
        mapping[2:3] = b"."
    assert open_file(1, "rb").read(4) == b".\0.\0"


@pytest.mark.parametrize("length", [10, 20_000])
def test_append_is_not_cached_at_an_outdated_end(open_file, length):
    files = [open_file(index, "a+b") for index in range(2)]
    expected = b"." * 65536
    for index in range(10):
        data = bytes([index + 1]) * length
        files[index % 2].write(data)
        os.fsync(files[index % 2].fileno())
        expected += data
        # A read beyond the size that the kernel assumes would make it ask for the size and drop its pages.
        read_length = len(expected) - length
        assert os.pread(files[index % 2].fileno(), read_length, 0) == expected[:read_length]
        assert os.pread(files[index % 2].fileno(), MIB, 0) == expected


@pytest.mark.parametrize("size", [10, MIB])
def test_open_descriptor_and_mapping_see_a_flushed_overwrite(directories, open_file, size):
    (directories[0] / "file").write_bytes(bytes(size))
    writer, reader = open_file(0, "r+b"), open_file(1, "rb")
    with map_file(reader) as mapping:
        for value in b"\0ab":
            os.pwrite(writer.fileno(), bytes([value]), 0)
            os.fsync(writer.fileno())
            wait_until(lambda: mapping[0] == value and os.pread(reader.fileno(), 1, 0)[0] == value)


@pytest.mark.parametrize("index_mount", [0, 1])
@pytest.mark.parametrize("size", [10, 5 * MIB])
def test_mtime_is_that_of_the_write(directories, index_mount, size):
    with open(directories[0] / "data", "wb", buffering=0) as file:
        file.write(bytes(size))
        (directories[index_mount] / "index").write_bytes(b"index")
    data, index = (os.stat(directories[1] / name) for name in ("data", "index"))
    assert data.st_mtime_ns == data.st_ctime_ns < index.st_mtime_ns


def test_shared_memory_is_locked_by_one_mount_at_a_time(open_file):
    first, second = open_file(0, "r+b"), open_file(1, "r+b")
    with map_file(first) as mapping:
        fcntl.lockf(first, fcntl.LOCK_EX, 8, 0)
        mapping[:8] = b"in range"
        mapping.flush()
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100)
        mapping[8:9] = b"x"
        mapping.flush()
        expect_errno(errno.EAGAIN, fcntl.lockf, second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 101)
    fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 101)


INSERT_SCRIPT = """
import contextlib, sqlite3, sys
commit_count = 0
while commit_count < 30:
    with contextlib.closing(sqlite3.connect(sys.argv[1], isolation_level=None)) as database:
        with contextlib.suppress(sqlite3.OperationalError):
            database.executescript("PRAGMA synchronous=OFF; PRAGMA wal_autocheckpoint=4")
            for _ in range(10 - commit_count % 10):
                database.execute("INSERT INTO jobs VALUES (randomblob(3000))")
                commit_count += 1
"""


def test_sqlite_in_wal_mode_keeps_every_committed_row(directories):
    with contextlib.closing(sqlite3.connect(directories[0] / "jobs.db")) as database:
        database.executescript("CREATE TABLE jobs (command); PRAGMA journal_mode=WAL")

    def insert_rows(directory):
        subprocess.run([sys.executable, "-c", INSERT_SCRIPT, directory / "jobs.db"], check=True, timeout=240)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(insert_rows, directories * 2))
    with contextlib.closing(sqlite3.connect(directories[1] / "jobs.db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT count(*) FROM jobs").fetchall() == [(120,)]
