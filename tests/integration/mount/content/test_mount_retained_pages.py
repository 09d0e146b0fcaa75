"""The pages of a large file with several links outlast the link through which they were read."""
import ctypes
import mmap
import os
import shutil

import pytest

from local_cluster import wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_mount_held_inodes import count_orphans

pytestmark = [requires_fuse, pytest.mark.native_only]

REFERENCE_BYTES = 32 * MIB


def is_first_page_cached(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), mmap.PAGESIZE, access=mmap.ACCESS_COPY) as mapping:
        address, residency = ctypes.addressof(ctypes.c_byte.from_buffer(mapping)), ctypes.c_byte()
        assert LIBC.mincore(ctypes.c_void_p(address), mmap.PAGESIZE, ctypes.byref(residency)) == 0
        return residency.value & 1 == 1


def create_reference(directory):
    with open(directory / "reference", "wb") as file:
        file.write(b"A")
        file.truncate(REFERENCE_BYTES)


def run_task(directories, name):
    """Returns whether the worker's mount had the reference's first page, and that page's first byte."""
    scheduler, worker = directories
    (scheduler / name).mkdir()
    os.link(scheduler / "reference", scheduler / name / "input")
    is_cached = is_first_page_cached(worker / name / "input")
    with open(worker / name / "input", "rb") as file:
        first_byte = file.read(1)
    shutil.rmtree(worker / name)
    return is_cached, first_byte


def test_next_link_finds_the_pages_unless_the_file_has_changed(directories):
    create_reference(directories[0])
    # The kernel may drop its caches at any time.
    assert (True, b"A") in [run_task(directories, f"task-{index}") for index in range(20)]
    with open(directories[0] / "reference", "r+b") as file:
        file.write(b"B")
    assert run_task(directories, "last") == (False, b"B")
    assert os.listdir(directories[1]) == ["reference"]


def test_retained_files_are_reclaimed_after_their_last_unlink(mounted_cluster, directories):
    for index, directory in enumerate(directories):
        create_reference(directories[0])
        run_task(directories, f"task-{index}")
        (directory / "reference").unlink()
    wait_until(lambda: count_orphans(mounted_cluster) == 0)
