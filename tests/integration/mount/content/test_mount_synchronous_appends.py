"""An O_SYNC append that the kernel divides counts exactly the bytes that are committed."""
import ctypes
import errno
import os

import pytest

from mount_support import MIB, expect_errno, requires_fuse
from test_mount_appends import write_in_vectors
from test_mount_collected_writes import write_until_invalid_address
from test_mount_concurrent_content import PAGE_SIZE, run_processes
from test_mount_write_completion import MAXIMUM_FILE_SIZE

pytestmark = requires_fuse


def write_partial_buffer(descriptor):
    count = write_until_invalid_address(descriptor)
    if count < 0:
        raise OSError(ctypes.get_errno(), "write")
    return count


for_each_divided_write = pytest.mark.parametrize("write_data, length", [
    (lambda descriptor: write_in_vectors(descriptor, b"x" * 6000), 6000),
    (lambda descriptor: os.write(descriptor, b"x" * 3 * MIB), 3 * MIB),
    (write_partial_buffer, 2 * PAGE_SIZE)], ids=["vectors", "large", "invalid_address"])


def open_synchronously(path):
    return open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC), "wb")


@for_each_divided_write
def test_refused_append_returns_its_error(directories, write_data, length):
    with open_synchronously(directories[0] / "file") as file:
        descriptor = file.fileno()
        os.truncate(directories[1] / "file", MAXIMUM_FILE_SIZE)
        expect_errno(errno.EFBIG, write_data, descriptor)
        assert os.stat(directories[1] / "file").st_size == MAXIMUM_FILE_SIZE
        os.ftruncate(descriptor, 0)
        assert write_data(descriptor) == length
    assert (directories[1] / "file").read_bytes() == b"x" * length


@for_each_divided_write
def test_repeated_append_is_committed_once_per_call(directories, write_data, length):
    with open_synchronously(directories[0] / "file") as file:
        for count in range(1, 4):
            assert write_data(file.fileno()) == length
            assert os.stat(directories[1] / "file").st_size == os.lseek(file.fileno(), 0, os.SEEK_CUR) == count * length


def test_appends_of_two_mounts_stay_contiguous(directories):
    def append_records(directory, record):
        with open_synchronously(directory / "file") as file:
            for _ in range(30):
                assert write_in_vectors(file.fileno(), record) == len(record)

    records = [os.urandom(6000) for _ in range(4)]
    run_processes(*([append_records, *writer] for writer in zip(2 * directories, records)))
    for directory in directories:
        content = (directory / "file").read_bytes()
        assert sorted(content[offset:offset + 6000] for offset in range(0, len(content), 6000)) == sorted(30 * records)
