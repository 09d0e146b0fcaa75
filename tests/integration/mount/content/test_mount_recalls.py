"""Calls on several mounts that recall each other's write delegations."""
import ctypes
import mmap
import multiprocessing
import os
import time

import pytest

from known_issues import expect_failure
from local_cluster import kill_process, pause_processes
from mount_support import LIBC, requires_fuse

pytestmark = requires_fuse

CONTEXT = multiprocessing.get_context("fork")
FILE_BYTES = 4 * mmap.PAGESIZE
ROUND_COUNT = 30
TIMEOUT_SECONDS = 60
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def punch_hole(file):
    offset, length = ctypes.c_long(2 * mmap.PAGESIZE), ctypes.c_long(mmap.PAGESIZE)
    assert LIBC.fallocate(file.fileno(), PUNCH_HOLE_MODE, offset, length) == 0


CALLS = {"futimens": lambda file: os.utime(file.fileno(), (1000, 1000)),
         "ftruncate": lambda file: file.truncate(FILE_BYTES),
         "fsync": os.fsync,
         "fallocate": punch_hole,
         "open": lambda file: os.close(os.open(file.name, os.O_RDWR))}


def write_and_call(path, index, call, barrier, uses_mapping):
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        for value in range(1, ROUND_COUNT + 1):
            if uses_mapping:
                mapping[index] = value
            os.pwrite(file.fileno(), bytes([value]), mmap.PAGESIZE + index)
            barrier.wait(TIMEOUT_SECONDS)
            call(file)


@pytest.mark.parametrize("uses_mapping", [False, True])
@pytest.mark.parametrize("call_names", [["futimens"] * 2, [*CALLS] * 2], ids=["futimens", "all"])
def test_concurrent_recalls_finish(start_cluster, call_names, uses_mapping):
    cluster = start_cluster(1, 2)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    paths[0].write_bytes(bytes(FILE_BYTES))
    barrier = CONTEXT.Barrier(len(call_names))
    writers = [
        CONTEXT.Process(target=write_and_call, args=(paths[index % 2], index, CALLS[name], barrier, uses_mapping))
        for index, name in enumerate(call_names)]
    for writer in writers:
        writer.start()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for writer in writers:
        writer.join(max(0, deadline - time.monotonic()))
    exit_codes = [writer.exitcode for writer in writers]
    if None in exit_codes:  # No signal ends a process whose writes are blocked.
        for index in range(2):
            kill_process(cluster.get_mount_pid(index))
    assert exit_codes == [0] * len(writers)
    written_page = bytes([ROUND_COUNT] * len(writers)).ljust(mmap.PAGESIZE, b"\0")
    mapped_page = written_page if uses_mapping else bytes(mmap.PAGESIZE)
    assert paths[0].read_bytes() == (mapped_page + written_page).ljust(FILE_BYTES, b"\0")


def test_store_into_a_record_that_another_mount_has_appended_is_kept(directories):
    local, remote = (directory / "file" for directory in directories)
    local.write_bytes(bytes(mmap.PAGESIZE))
    with open(local, "r+b") as file, mmap.mmap(file.fileno(), mmap.PAGESIZE) as mapping:
        file.truncate(1)
        with open(remote, "ab", buffering=0) as other_file:
            for offset in range(1, 201, 2):
                other_file.write(b"nn")
                os.fsync(other_file)
                mapping[offset] = ord("s")
                mapping.flush()
    assert remote.read_bytes() == b"\0" + b"sn" * 100


def test_read_only_mapping_has_a_synced_write(directories):
    local, remote = (directory / "file" for directory in directories)
    local.write_bytes(bytes(mmap.PAGESIZE))
    with open(local, "rb") as file, mmap.mmap(file.fileno(), mmap.PAGESIZE, prot=mmap.PROT_READ) as mapping:
        with open(remote, "r+b", buffering=0) as other_file:
            loaded_values = []
            for value in range(ROUND_COUNT):
                os.pwrite(other_file.fileno(), bytes([value]), 0)
                os.fsync(other_file)
                loaded_values.append(mapping[0])
    with expect_failure("read-only-mapping-is-outdated", is_intermittent=True):
        assert loaded_values == list(range(ROUND_COUNT))


def append_and_sync(path, flags, barrier):
    with open(path, "r+b"), open(os.open(path, os.O_WRONLY | os.O_APPEND | flags), "wb", buffering=0) as file:
        for _ in range(2 * ROUND_COUNT):
            barrier.wait(TIMEOUT_SECONDS)
            file.write(b"x")
            os.fsync(file)


@pytest.mark.parametrize("flags", [0, os.O_DSYNC], ids=["fsync", "O_DSYNC"])
def test_appends_of_two_mounts_do_not_wait_for_each_other(directories, flags):
    """A cycle between the recalls would delay each round by 2 s."""
    (directories[0] / "file").touch()
    barrier = CONTEXT.Barrier(2)
    writers = [CONTEXT.Process(target=append_and_sync, args=(directory / "file", flags, barrier), daemon=True)
               for directory in directories]
    for writer in writers:
        writer.start()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for writer in writers:
        writer.join(max(0, deadline - time.monotonic()))
    assert [writer.exitcode for writer in writers] == [0, 0]
    assert (directories[0] / "file").read_bytes() == b"x" * 4 * ROUND_COUNT


def test_mtime_follows_the_buffered_writes_of_both_mounts(directories):
    local, remote = (directory / "file" for directory in directories)
    with open(local, "wb", buffering=0) as file, open(remote, "r+b", buffering=0) as other_file:
        os.pwrite(other_file.fileno(), b"two", 3)
        file.write(b"one")
        os.utime(file.fileno(), (1000, 1000))
    assert (local.read_bytes(), local.stat().st_mtime) == (b"onetwo", 1000)


def test_open_sees_the_writes_that_follow_a_long_pause(start_cluster):
    cluster = start_cluster(1, 2)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    with open(local, "wb", buffering=0) as file:
        with pause_processes(cluster.get_mount_pid(0)):
            assert remote.read_bytes() == b""  # Waits until the delegation has expired.
        for length in range(1, 50):
            file.write(b"x")
            assert remote.read_bytes() == b"x" * length
