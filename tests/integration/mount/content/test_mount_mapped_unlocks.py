"""A lock of one file protects the stores in a mapping of another."""
import fcntl
import mmap
import os
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issues import expect_failure
from mount_support import MIB, requires_fuse
from test_mount_concurrent_content import iterate_until_deadline, run_processes
from test_mount_delayed_readers import lock_and_unlock

pytestmark = requires_fuse

RELEASE_FUNCTIONS = {
    "unlock": lambda lock_function, file: lock_function(file, fcntl.LOCK_UN),
    "conversion": lambda lock_function, file: lock_function(file, fcntl.LOCK_SH),
    "close": lambda lock_function, file: file.close(),
}


def read_store_as_next_holder(directories, lock_function, release_function):
    (directories[0] / "state").write_bytes(bytes(MIB + 1))
    with open(directories[0] / "lock", "w+") as lock, open(directories[1] / "lock") as next_lock, \
            open(directories[0] / "state", "r+b") as writer, open(directories[1] / "state", "rb") as reader, \
            mmap.mmap(writer.fileno(), 1, offset=MIB) as mapping:
        lock_function(lock, fcntl.LOCK_EX)
        mapping[:] = b"1"
        release_function(lock_function, lock)
        lock_function(next_lock, fcntl.LOCK_SH)
        return os.pread(reader.fileno(), 1, MIB)


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("release", RELEASE_FUNCTIONS)
def test_release_follows_the_stores_of_an_existing_mapping(directories, lock_function, release):
    content = read_store_as_next_holder(directories, lock_function, RELEASE_FUNCTIONS[release])
    with expect_failure("unlock-precedes-mapped-stores", is_intermittent=True):
        assert content == b"1"


def test_mapped_counter_under_a_lock_file_loses_no_increment(directories):
    def increment_counter(directory):
        with open(directory / "counter", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping, \
                open(directory / "lock", "w") as lock:
            for _ in range(increment_count):
                fcntl.flock(lock, fcntl.LOCK_EX)
                struct.pack_into("q", mapping, 0, struct.unpack_from("q", mapping)[0] + 1)
                fcntl.flock(lock, fcntl.LOCK_UN)

    increment_count = 100
    (directories[0] / "counter").write_bytes(bytes(8))
    run_processes(*([increment_counter, directory] for directory in 2 * directories))
    with expect_failure("unlock-precedes-mapped-stores", is_intermittent=True):
        assert struct.unpack("q", (directories[0] / "counter").read_bytes()) == (4 * increment_count,)


@pytest.mark.native_only
def test_unlock_loses_no_direct_read_into_a_page_with_stores(directories):
    def repeat_unlocks():
        while not is_finished.is_set():
            lock_and_unlock(directories[0] / "lock")

    size, lost_count, is_finished = MIB, 0, threading.Event()
    (directories[0] / "input").write_bytes(b"x" * size)
    (directories[0] / "output").write_bytes(bytes(size))
    (directories[0] / "lock").touch()
    with open(os.open(directories[0] / "input", os.O_DIRECT)) as source, \
            open(directories[0] / "output", "r+b") as output, mmap.mmap(output.fileno(), 0) as mapping, \
            ThreadPoolExecutor(1) as executor:
        unlocks = executor.submit(repeat_unlocks)
        try:
            for _ in iterate_until_deadline():
                mapping[:] = os.urandom(size)
                assert os.preadv(source.fileno(), [mapping], 0) == size
                lost_count += mapping[:] != b"x" * size
        finally:
            is_finished.set()
        unlocks.result()
    assert lost_count == 0
