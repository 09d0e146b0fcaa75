"""One mount truncates a file or punches a hole, while another one has a shared mapping of it."""
import ctypes
import mmap
import multiprocessing
import os

import pytest

from local_cluster import import_hlfs, kill_process
from mount_support import LIBC, requires_fuse

pytestmark = requires_fuse

CONTEXT = multiprocessing.get_context("fork")
FILE_BYTES = 4 * mmap.PAGESIZE
ROUND_COUNT = 20
TIMEOUT_SECONDS = 60
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def truncate_and_extend(truncate, target, offset):
    truncate(target, offset)
    truncate(target, FILE_BYTES)


def punch_hole(file, offset):
    length = ctypes.c_long(FILE_BYTES - offset)
    assert LIBC.fallocate(file.fileno(), PUNCH_HOLE_MODE, ctypes.c_long(offset), length) == 0


@pytest.fixture(params=["truncate", "ftruncate", "fallocate", pytest.param("library", marks=pytest.mark.native_only)])
def clear_from(request, mounted_cluster, directories):
    """Creates the file. Returns a function that zeroes it from an offset on, and neither opens nor closes it."""
    path = directories[1] / "file"
    path.write_bytes(bytes(FILE_BYTES))
    if request.param == "truncate":
        yield lambda offset: truncate_and_extend(os.truncate, path, offset)
    elif request.param == "library":
        with import_hlfs().Client(mounted_cluster.directory / "client.conf") as client:
            yield lambda offset: truncate_and_extend(client.truncate, f"/{path.parent.name}/file", offset)
    else:
        with open(path, "r+b", buffering=0) as file:
            if request.param == "ftruncate":
                yield lambda offset: truncate_and_extend(os.truncate, file.fileno(), offset)
            else:
                yield lambda offset: punch_hole(file, offset)


@pytest.mark.parametrize("offset", [0, mmap.PAGESIZE + 100])
def test_earlier_stores_are_removed(directories, clear_from, offset):
    with open(directories[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        mapping[:] = b"s" * FILE_BYTES
        clear_from(offset)
    assert (directories[1] / "file").read_bytes() == (b"s" * offset).ljust(FILE_BYTES, b"\0")


def test_later_store_of_the_former_value_is_kept(directories, clear_from):
    with open(directories[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        for _ in range(ROUND_COUNT):
            clear_from(0)
            mapping[0] = 1
            mapping.flush()
            assert (directories[1] / "file").read_bytes()[0] == 1


def store_and_truncate(path, index, size, barrier):
    """Each process has stores in every page when the truncations start. The lower one removes both last pages."""
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        for value in range(1, ROUND_COUNT + 1):
            for offset in range(index, FILE_BYTES, mmap.PAGESIZE):
                mapping[offset] = value
            barrier.wait(TIMEOUT_SECONDS)
            file.truncate(size)
            barrier.wait(TIMEOUT_SECONDS)
            file.truncate(FILE_BYTES)
            mapping.flush()
            barrier.wait(TIMEOUT_SECONDS)
            expected_page = bytes([value, value]).ljust(mmap.PAGESIZE, b"\0")
            assert path.read_bytes() == (2 * expected_page).ljust(FILE_BYTES, b"\0")
            barrier.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("page_counts", [(2, 2), (2, 3)], ids=["equal_sizes", "different_sizes"])
def test_concurrent_truncations_remove_the_stores_of_both_mounts(start_cluster, page_counts):
    cluster = start_cluster(1, 2)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    paths[0].write_bytes(bytes(FILE_BYTES))
    barrier = CONTEXT.Barrier(2)
    workers = [CONTEXT.Process(target=store_and_truncate, args=(paths[index], index, count * mmap.PAGESIZE, barrier))
               for index, count in enumerate(page_counts)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(2 * TIMEOUT_SECONDS)
    exit_codes = [worker.exitcode for worker in workers]
    if None in exit_codes:  # No signal ends a process whose writes are blocked.
        for index in range(2):
            kill_process(cluster.get_mount_pid(index))
    assert exit_codes == [0, 0]
