"""A mount extends a file whose last page has bytes of another mount beyond the kernel's size."""
import contextlib
import fcntl
import mmap
import multiprocessing
import os
import time

import pytest

from mount_support import requires_fuse

pytestmark = requires_fuse

RECORD = b"r" * 1000

for_each_extension = pytest.mark.parametrize(
    "extend_file", [os.ftruncate, lambda descriptor, size: os.posix_fallocate(descriptor, size - 1, 1)],
    ids=["ftruncate", "fallocate"])


@contextlib.contextmanager
def repeat_in_process(function):
    def repeat_function():
        while True:
            function()
            has_started[0] = 1
            time.sleep(0.0001)

    has_started = mmap.mmap(-1, 1)
    process = multiprocessing.get_context("fork").Process(target=repeat_function)
    process.start()
    try:
        while not has_started[0]:
            assert process.is_alive()
            time.sleep(0.001)
        yield
    finally:
        process.kill()
        process.join()


def write_record(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), RECORD, 1000)


@for_each_extension
def test_extension_beside_a_mapping_keeps_the_record_of_another_mount(directories, extend_file):
    def update_header():
        mapping[0] ^= 1

    for name in map(str, range(60)):
        with open(directories[0] / name, "w+b") as file:
            file.truncate(1000)
            with mmap.mmap(file.fileno(), 1000) as mapping, repeat_in_process(update_header):
                write_record(directories[1] / name)
                extend_file(file.fileno(), 9000)
                time.sleep(0.01)
        assert (directories[1] / name).read_bytes()[1000:2000] == RECORD, name


@for_each_extension
def test_reader_beside_an_extension_sees_the_record_of_another_mount(directories, extend_file):
    for name in map(str, range(30)):
        with open(directories[0] / name, "wb") as writer, open(directories[0] / name, "rb") as reader:
            writer.truncate(1000)
            with repeat_in_process(lambda: os.pread(reader.fileno(), 10, 0)):
                write_record(directories[1] / name)
                extend_file(writer.fileno(), 9000)
            fcntl.flock(reader, fcntl.LOCK_SH)
            assert os.pread(reader.fileno(), len(RECORD), 1000) == RECORD, name


def list_lost_zeros(directories, record_directory, lock_operation):
    """Stores a zero over the record directly after an extension. Returns the names of the files that lack it."""
    def update_header():
        mapping[0] ^= 1

    names = list(map(str, range(30)))
    for name in names:
        with open(directories[0] / name, "w+b") as file:
            file.truncate(9000)
            with mmap.mmap(file.fileno(), 9000) as mapping:
                file.truncate(1000)
                with repeat_in_process(update_header):
                    write_record(record_directory / name)
                    if lock_operation:
                        fcntl.flock(file, lock_operation)
                    os.ftruncate(file.fileno(), 9000)
                    mapping[1500] = 0
                    mapping.flush()
    return [name for name in names if (directories[1] / name).read_bytes()[1500] != 0]


def test_zero_over_a_local_record_is_stored_after_an_extension(directories):
    assert list_lost_zeros(directories, directories[0], None) == []


def test_locked_zero_over_a_foreign_record_is_stored_after_an_extension(directories):
    assert list_lost_zeros(directories, directories[1], fcntl.LOCK_EX) == []


def test_unlocked_zero_over_a_foreign_record_is_stored_after_an_extension(directories):
    assert list_lost_zeros(directories, directories[1], None) == []
