"""The next holder of a lock sees the buffered writes of a process whose end has released it."""
import concurrent.futures
import contextlib
import ctypes
import fcntl
import mmap
import multiprocessing
import os
import signal
import sqlite3
import subprocess
import time

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import pause_processes, wait_until
from mount_support import LIBC, MIB, requires_fuse
from test_faults_network import private_network  # noqa: F401

pytestmark = requires_fuse

CONTEXT = multiprocessing.get_context("fork")
ROW_COUNT = 3000
SYNC_FILE_RANGE_WRITE = 2
WAITER_COUNT = 4


def connect_database(path, synchronous="FULL"):
    database = sqlite3.connect(path, isolation_level=None, timeout=60)
    database.execute(f"PRAGMA synchronous={synchronous}")
    return database


def update_without_commit(path, has_updated):
    database = connect_database(path, "OFF")
    database.execute("BEGIN")
    database.execute("UPDATE variants SET version = 1")  # Exceeds the page cache, so SQLite writes to the database.
    has_updated.set()
    time.sleep(600)


def commit_row(path, index):
    connect_database(path).execute("INSERT INTO jobs VALUES (?)", (index,))


def kill_transaction(writer_path, waiter_path):
    """Returns the number of uncommitted updates, the number of committed rows, and the result of integrity_check."""
    with contextlib.closing(connect_database(writer_path)) as database:
        database.executescript("CREATE TABLE jobs (id); CREATE TABLE variants (version, data); BEGIN")
        database.executemany("INSERT INTO variants VALUES (0, ?)", [(b"x" * 1000,)] * ROW_COUNT)
        database.execute("COMMIT")
    has_updated = CONTEXT.Event()
    writer = CONTEXT.Process(target=update_without_commit, args=(writer_path, has_updated))
    writer.start()
    assert has_updated.wait(60)
    waiters = [CONTEXT.Process(target=commit_row, args=(waiter_path, index)) for index in range(WAITER_COUNT)]
    for waiter in waiters:
        waiter.start()
    time.sleep(0.05)
    writer.kill()
    for process in [writer, *waiters]:
        process.join()
    assert [waiter.exitcode for waiter in waiters] == [0] * WAITER_COUNT
    with contextlib.closing(connect_database(waiter_path)) as database:
        queries = ["SELECT sum(version) FROM variants", "SELECT count(*) FROM jobs", "PRAGMA integrity_check"]
        return tuple(database.execute(query).fetchone()[0] for query in queries)


def test_killed_transaction_with_an_unsynced_journal_is_rolled_back(directories):
    results = {kill_transaction(*(path / f"{index}.db" for path in directories)) for index in range(20)}
    assert results == {(0, WAITER_COUNT, "ok")}


def store_through_mapping(descriptor, data):
    """The mmap module would duplicate `descriptor`, and the close of that duplicate flushes."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, ctypes.c_size_t(len(data)), protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    ctypes.memmove(address, data, len(data))


def write_under_lock(directory, has_lock, write_data, is_killed):
    fcntl.lockf(os.open(directory / "lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptors = [os.open(directory / f"journal{index}", os.O_RDWR) for index in range(20)]
    has_lock.set()
    time.sleep(0.2)
    for descriptor in descriptors:
        write_data(descriptor, b"record")
    if is_killed:
        os.kill(os.getpid(), signal.SIGKILL)
    os._exit(0)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("write_data", [os.write, store_through_mapping])
def test_next_holder_sees_the_writes_of_other_files(directories, write_data, is_killed):
    local, remote = directories
    (local / "lock").touch()
    for index in range(20):
        (local / f"journal{index}").write_bytes(b"former")
    has_lock = CONTEXT.Event()
    writer = CONTEXT.Process(target=write_under_lock, args=(local, has_lock, write_data, is_killed))
    writer.start()
    assert has_lock.wait(60)
    with open(remote / "lock", "r+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        contents = {(remote / f"journal{index}").read_bytes() for index in reversed(range(20))}
    writer.join()
    assert contents == {b"record"}


def test_close_without_an_own_lock_does_not_wait_for_other_files(start_cluster):
    cluster = start_cluster(1, 1)
    directory = cluster.get_mount(0)
    (directory / "reference").touch()
    with open(directory / "reference") as reference, open(directory / "log", "wb", buffering=0) as log:
        fcntl.flock(reference, fcntl.LOCK_SH)
        duplicate = os.dup(reference.fileno())
        log.write(b"first")
        os.fsync(log.fileno())
        with concurrent.futures.ThreadPoolExecutor(1) as executor, pause_processes(cluster.get_server_pid(0)):
            executor.submit(log.write, b"second").result(timeout=30)
            wait_until(executor.submit(os.close, duplicate).done, timeout=30)


def create_files(cluster):
    """Returns 80 names of a cluster of five: those that stay available without servers 3 and 4, and the others."""
    names = [f"file{index}" for index in range(80)]
    for name in names:
        (cluster.get_mount(0) / name).write_bytes(b"content")
    cluster.wait_for_rebalance()
    stopped_shards = {str(shard["id"]) for shard in cluster.run_json("status")["shards"]
                      if {3, 4} <= set(shard["voters"])}
    shards = {name: str(cluster.run_json("info", f"/{name}")["data_shard"]) for name in names}
    stalled_names = [name for name in names if shards[name] in stopped_shards]
    return [name for name in names if name not in stalled_names], stalled_names


def pause_two_servers(cluster):
    return pause_processes(cluster.get_server_pid(3), cluster.get_server_pid(4))


def lock_files(paths, has_locks, may_end):
    for path in paths:
        fcntl.lockf(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
    has_locks.set()
    may_end.wait()
    os._exit(0)


def test_stalled_store_of_another_process_does_not_delay_the_exit_of_a_lock_holder(start_cluster):
    cluster = start_cluster(5, 1, shards_per_server=1, voter_count=3)
    available_names, stalled_names = create_files(cluster)
    locked_paths = [cluster.get_mount(0) / name for name in available_names[:20]]
    assert len(locked_paths) == 20
    has_locks, may_end = CONTEXT.Event(), CONTEXT.Event()
    job = CONTEXT.Process(target=lock_files, args=(locked_paths, has_locks, may_end))
    job.start()
    assert has_locks.wait(60)
    with open(cluster.get_mount(0) / stalled_names[0], "r+b") as log, mmap.mmap(log.fileno(), 0) as mapping:
        mapping[:4] = b"LINE"
        mapping.flush()
        with pause_two_servers(cluster):
            mapping[:4] = b"line"
            assert LIBC.sync_file_range(log.fileno(), ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE) == 0
            may_end.set()
            job.join(timeout=45)
            assert job.exitcode == 0
    assert all(acquire_lock(os.open(path, os.O_RDWR), timeout=60) for path in locked_paths)


def start_locked_writer(lock_path, paths, write_data, is_killed):
    """Returns a process that holds the lock, and an event after which it writes `paths` and ends."""
    has_lock, may_write = CONTEXT.Event(), CONTEXT.Event()

    def write_files():
        fcntl.lockf(os.open(lock_path, os.O_RDWR), fcntl.LOCK_EX)
        descriptors = [os.open(path, os.O_RDWR) for path in paths]
        for descriptor in descriptors:
            write_data(descriptor, b"old")
            os.fsync(descriptor)
        has_lock.set()
        may_write.wait()
        for descriptor in descriptors:
            write_data(descriptor, b"new")
        if is_killed:
            os.kill(os.getpid(), signal.SIGKILL)
        os._exit(0)

    writer = CONTEXT.Process(target=write_files, daemon=True)
    writer.start()
    assert has_lock.wait(120)
    return writer, may_write


def acquire_lock(descriptor, timeout):
    """Returns whether the lock was free within `timeout` seconds, and closes `descriptor`."""
    deadline = time.monotonic() + timeout
    with open(descriptor, "r+") as file:
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
            time.sleep(0.1)
    return False


def pause_and_acquire_lock(start_cluster, file_count, write_data, is_killed, timeout):
    """Returns whether a writer's end releases its lock while its other files are unavailable."""
    cluster = start_cluster(5, 2, shards_per_server=1, voter_count=3)
    available_names, stalled_names = create_files(cluster)
    assert len(stalled_names) >= file_count
    local = cluster.get_mount(0)
    writer, may_write = start_locked_writer(
        local / available_names[0], [local / name for name in stalled_names[:file_count]], write_data, is_killed)
    # A lookup could wait for a paused server.
    lock = os.open(cluster.get_mount(1) / available_names[0], os.O_RDWR)
    with pause_two_servers(cluster):
        may_write.set()
        is_released = acquire_lock(lock, timeout)
    assert acquire_lock(os.open(cluster.get_mount(1) / available_names[0], os.O_RDWR), timeout=120)
    assert {(cluster.get_mount(1) / name).read_bytes().count(b"new") for name in stalled_names[:file_count]} == {1}
    wait_until(lambda: not writer.is_alive(), timeout=120)
    return is_released


def test_lock_outlasts_the_stalled_writes_of_a_killed_holder(start_cluster):
    assert not pause_and_acquire_lock(start_cluster, 12, os.write, is_killed=True, timeout=30)


def test_lock_outlasts_a_stalled_mapped_store(start_cluster):
    assert not pause_and_acquire_lock(start_cluster, 1, store_through_mapping, is_killed=False, timeout=10)


@pytest.mark.parametrize("change_lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("closes_file", [False, True])
def test_every_kind_of_unlock_follows_the_writes_of_other_files(directories, change_lock, closes_file):
    local, remote = directories
    with open(local / "lock", "w") as lock, open(remote / "lock", "w") as next_lock, \
            open(local / "data", "wb", buffering=0) as data:
        change_lock(lock, fcntl.LOCK_EX)
        data.write(b"record")
        lock.close() if closes_file else change_lock(lock, fcntl.LOCK_UN)
        change_lock(next_lock, fcntl.LOCK_EX)
        assert (remote / "data").stat().st_size == 6


@contextlib.contextmanager
def throttle_link(rate):
    command = f"tc qdisc add dev lo root tbf rate {rate} burst 1mb latency 50ms".split()
    skip_unless_command_succeeds("unshare", "--net", *command)
    subprocess.run(command, check=True)
    try:
        yield
    finally:
        subprocess.run("tc qdisc del dev lo root".split(), check=True)


def write_large_version(descriptor, data):
    os.pwrite(descriptor, data * MIB if data == b"new" else data, 0)


@pytest.mark.native_only
def test_killed_holder_waits_for_queued_writes_on_a_slow_link(private_network, start_cluster):  # noqa: F811
    cluster = start_cluster(1, 2)
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    names = [f"file{index}" for index in range(60)]
    for name in ["lock", *names]:
        (local / name).touch()
    writer, may_write = start_locked_writer(local / "lock", [local / name for name in names], write_large_version, True)
    with throttle_link("200mbit"):
        may_write.set()
        assert acquire_lock(os.open(remote / "lock", os.O_RDWR), timeout=240)
        stale_names = [name for name in reversed(names) if (remote / name).stat().st_size != 3 * MIB]
    wait_until(lambda: not writer.is_alive(), timeout=120)
    assert stale_names == []


@pytest.mark.native_only
def test_killed_holder_waits_for_writes_behind_other_processes(private_network, start_cluster):  # noqa: F811
    cluster = start_cluster(1, 2)
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    for name in ("lock", "state"):
        (local / name).touch()
    writer, may_write = start_locked_writer(local / "lock", [local / "state"], write_large_version, True)
    with concurrent.futures.ThreadPoolExecutor(16) as executor, throttle_link("50mbit"):
        for index in range(16):
            executor.submit((local / f"bulk{index}").write_bytes, b"b" * (10 * MIB))
        time.sleep(2)
        may_write.set()
        assert acquire_lock(os.open(remote / "lock", os.O_RDWR), timeout=240)
        size = (remote / "state").stat().st_size
    wait_until(lambda: not writer.is_alive(), timeout=120)
    assert size == 3 * MIB
