"""Stores through shared mappings, beside other changes of the file."""
import ctypes
import io
import mmap
import multiprocessing
import os
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import pause_processes, wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_mount_concurrent_content import open_and_close, run_processes

pytestmark = requires_fuse


@pytest.fixture
def mapped_file(directories):
    """An open file of 32 MiB without data on the first mount, and its mapping."""
    with open(directories[0] / "file", "w+b", buffering=0) as file:
        file.truncate(32 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            yield file, mapping


def test_earlier_store_does_not_extend_a_file_that_another_mount_has_rewritten(directories, mapped_file):
    file, mapping = mapped_file
    mapping[15_000] = 1
    (directories[1] / "file").write_bytes(b"new")
    os.fsync(file.fileno())
    assert (directories[1] / "file").read_bytes() == b"new"


def test_seek_finds_data_that_a_mapping_has_stored(mapped_file):
    file, mapping = mapped_file
    mapping[8 * MIB] = 1
    assert os.lseek(file.fileno(), 8 * MIB, os.SEEK_HOLE) > 8 * MIB
    assert os.lseek(file.fileno(), 0, os.SEEK_DATA) <= 8 * MIB


def test_mappings_share_their_pages_after_another_mount_has_renamed_the_directory(directories):
    (directories[0] / "old").mkdir()
    (directories[0] / "old/file").write_bytes(b"..")
    with open(directories[0] / "old/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as first:
        os.rename(directories[1] / "old", directories[1] / "new")
        with open(directories[0] / "new/file", "r+b") as renamed_file, mmap.mmap(renamed_file.fileno(), 0) as second:
            first[:1], second[1:] = b"A", b"B"
            assert first[:] == second[:] == b"AB"
    assert (directories[1] / "new/file").read_bytes() == b"AB"


def evict_page_bases(directory):
    """The mount keeps 256 MiB of the pages of all files that are open with O_RDWR."""
    with open(directory / "other", "w+b", buffering=0) as file:
        file.truncate(280 * MIB)
        while file.read(MIB):
            pass


@pytest.mark.native_only
def test_truncation_keeps_the_stores_in_a_page_whose_base_was_evicted(directories, mapped_file):
    file, mapping = mapped_file
    mapping[:12_000] = b"x" * 12_000
    mapping.flush()
    mapping[:10_000] = b"A" * 10_000
    evict_page_bases(directories[0])
    file.truncate(10_000)
    os.fsync(file.fileno())
    assert (directories[1] / "file").read_bytes() == b"A" * 10_000


@pytest.mark.native_only
def test_own_writes_keep_the_stores_in_pages_whose_bases_were_evicted(directories, mapped_file):
    file, mapping = mapped_file
    for value in (b"A", b"B", b"C"):
        mapping[:] = value * len(mapping)
        evict_page_bases(directories[0])
        for offset in range(0, len(mapping), MIB // 4):
            os.pwrite(file.fileno(), value, offset)
        mapping.flush()
        assert (directories[1] / "file").read_bytes().count(value) == len(mapping)


def store_after_close(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 3 * MIB)
    LIBC.mmap.restype = ctypes.c_void_p  # mmap.mmap would keep a duplicate of the descriptor.
    address = LIBC.mmap(None, 3 * MIB, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    ctypes.memset(address, 1, 3 * MIB)
    return address


def count_visible_stores_after_exit(directories, before_exit):
    def store_and_exit():
        store_after_close(directories[0] / "file")
        before_exit(directories[0] / "file")

    run_processes([store_and_exit])
    return (directories[1] / "file").read_bytes().count(1)


@pytest.mark.parametrize("before_exit", [os.stat, open_and_close])
def test_stores_after_close_are_visible_after_exit(directories, before_exit):
    visible_count = count_visible_stores_after_exit(directories, before_exit)
    assert visible_count == 3 * MIB


def test_stores_that_an_invalidation_has_written_back_are_visible_after_exit(mounted_cluster, directories):
    def store_and_wait():
        address, residency = store_after_close(directories[0] / "file"), (ctypes.c_byte * (3 * MIB // mmap.PAGESIZE))()
        has_stored.set()
        wait_until(lambda: LIBC.mincore(ctypes.c_void_p(address), 3 * MIB, residency) == 0 and not any(residency))
        has_no_pages.set()
        may_exit.wait(120)

    def count_visible_stores():
        return (directories[1] / "file").read_bytes().count(1)

    context = multiprocessing.get_context("fork")
    has_stored, has_no_pages, may_exit = context.Event(), context.Event(), context.Event()
    process = context.Process(target=store_and_wait)
    process.start()
    assert has_stored.wait(120)
    with open(directories[1] / "file", "r+b") as file:
        file.write(b"\1")
    assert has_no_pages.wait(120)
    # The pause delays the RELEASE, for which the exit does not wait.
    with ThreadPoolExecutor() as executor, pause_processes(mounted_cluster.get_mount_pid(0)):
        may_exit.set()
        process.join(2)
        visible_count = executor.submit(count_visible_stores)
        time.sleep(2)
    process.join(120)
    assert process.exitcode == 0
    assert visible_count.result() == 3 * MIB


def test_sparse_tar_archives_unsynced_stores(directories):
    # The close of an inherited descriptor would write the pages back, so the child starts first.
    with subprocess.Popen(["sh", "-c", "read line; exec tar -cS file"], cwd=directories[0], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as tar, open(directories[0] / "file", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"x" * MIB
            archive = tar.communicate(b"\n")[0]
    assert tarfile.open(fileobj=io.BytesIO(archive)).extractfile("file").read().count(b"x") == MIB
