"""flock and fcntl locks across mounts."""
import concurrent.futures
import errno
import fcntl
import os
import signal
import struct

import pytest

from mount_support import expect_errno

LOCK_FUNCTIONS = [fcntl.flock, fcntl.lockf]
EXCLUSIVE, SHARED = fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_SH | fcntl.LOCK_NB
FLOCK_STRUCTURE = struct.Struct("hhqqi4x")


@pytest.fixture
def files(directories):
    (directories[0] / "file").write_bytes(bytes(100_000))
    with open(directories[0] / "file", "r+b", buffering=0) as first:
        with open(directories[1] / "file", "r+b", buffering=0) as second:
            yield first, second


def try_lock(lock_function, file):
    try:
        lock_function(file, EXCLUSIVE)
    except BlockingIOError:
        return False
    return True


@pytest.mark.parametrize("lock_function", LOCK_FUNCTIONS)
def test_only_shared_locks_coexist(files, lock_function):
    first, second = files
    lock_function(first, SHARED)
    lock_function(second, SHARED)
    lock_function(second, fcntl.LOCK_UN)
    assert not try_lock(lock_function, second)
    first.close()
    lock_function(second, fcntl.LOCK_EX)


def test_byte_ranges_conflict_only_where_they_overlap(files):
    first, second = files
    fcntl.lockf(first, EXCLUSIVE, 10, 100)
    fcntl.lockf(second, EXCLUSIVE, 0, 110)
    expect_errno(errno.EAGAIN, fcntl.lockf, second, SHARED, 1, 109)
    conflict = fcntl.fcntl(second, fcntl.F_GETLK, FLOCK_STRUCTURE.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0))
    assert FLOCK_STRUCTURE.unpack(conflict)[:4] == (fcntl.F_WRLCK, os.SEEK_SET, 100, 10)


def test_closing_any_descriptor_releases_record_locks(files):
    first, second = files
    fcntl.lockf(first, EXCLUSIVE)
    open(first.name, "rb").close()
    assert try_lock(fcntl.lockf, second)


@pytest.mark.parametrize("lock_function", LOCK_FUNCTIONS)
def test_lock_makes_increments_atomic(files, lock_function):
    def increment_counter(file):
        for _ in range(100):
            lock_function(file, fcntl.LOCK_EX)
            counter = int.from_bytes(os.pread(file.fileno(), 4, 0), "little")
            os.pwrite(file.fileno(), (counter + 1).to_bytes(4, "little"), 0)
            lock_function(file, fcntl.LOCK_UN)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(increment_counter, files))
    with open(files[0].name, "rb") as file:
        assert int.from_bytes(file.read(4), "little") == 200


def test_signal_interrupts_the_wait_for_a_lock(files):
    def raise_timeout(*_):
        raise TimeoutError

    first, second = files
    fcntl.flock(first, EXCLUSIVE)
    previous_handler = signal.signal(signal.SIGALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    with pytest.raises(TimeoutError):
        fcntl.flock(second, fcntl.LOCK_EX)
    signal.signal(signal.SIGALRM, previous_handler)
    fcntl.flock(first, fcntl.LOCK_UN)
    assert try_lock(fcntl.flock, first)


def lock_description(file, mode):
    assert mode == EXCLUSIVE
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, FLOCK_STRUCTURE.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))


@pytest.mark.parametrize("lock_function", [*LOCK_FUNCTIONS, lock_description])
def test_no_lock_outlives_close(directories, lock_function):
    for index in range(100):
        with open(directories[index // 2 % 2] / "file", "ab") as file:
            lock_function(file, EXCLUSIVE)


def test_lock_outlives_the_close_of_a_duplicate(files):
    fcntl.flock(files[0], EXCLUSIVE)
    os.close(os.dup(files[0].fileno()))
    assert not try_lock(fcntl.flock, files[1])


def test_closing_a_descriptor_that_predates_the_lock_releases_it(files):
    with open(files[0].name, "rb"):
        fcntl.lockf(files[0], EXCLUSIVE)
    assert try_lock(fcntl.lockf, files[1])
