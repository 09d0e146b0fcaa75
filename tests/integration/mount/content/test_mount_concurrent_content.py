"""Processes modify one file while others inspect, read or lock it. Each case also passes on a local file system."""
import contextlib
import fcntl
import mmap
import multiprocessing
import os
import random
import signal
import sqlite3
import struct
import time

import pytest

from mount_support import requires_fuse

pytestmark = requires_fuse

PAGE_SIZE = mmap.PAGESIZE
DURATION_SECONDS = 2


def iterate_until_deadline(maximum_count=1_000_000):
    deadline = time.monotonic() + DURATION_SECONDS
    for index in range(maximum_count):
        yield index
        if time.monotonic() >= deadline:
            return


def run_processes(*calls):
    """Runs each (function, *arguments) in its own process, so that a SIGBUS is an exit code."""
    processes = [multiprocessing.get_context("fork").Process(target=function, args=arguments)
                 for function, *arguments in calls]
    for process in processes:
        process.start()
    for process in processes:
        process.join(120)
        process.kill()
    assert [process.exitcode for process in processes] == [0] * len(calls)


def repeat_call(function, *arguments):
    for _ in iterate_until_deadline():
        function(*arguments)


def open_and_close(path):
    os.close(os.open(path, random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])))


def read_file(path):
    path.read_bytes()


def link_and_unlink(path):
    os.link(path, f"{path}-{os.getpid()}")
    os.unlink(f"{path}-{os.getpid()}")


def change_attributes(path):
    os.chmod(path, random.choice([0o644, 0o664]))
    os.chown(path, os.getuid(), os.getgid())


def hold_for_writing(path):
    with open(path, "r+b") as file:
        repeat_call(os.fstat, file.fileno())


for_each_inspection = pytest.mark.parametrize(
    "inspect_file", [os.stat, open_and_close, read_file, link_and_unlink, change_attributes, hold_for_writing])


@for_each_inspection
@pytest.mark.parametrize("extension", ["ftruncate", "pwrite"])
def test_growing_mapped_file_keeps_its_stores(directories, extension, inspect_file):
    """An outdated size in any reply makes the kernel discard the pages beyond it."""
    def extend_and_store():
        descriptor = os.open(path, os.O_RDWR)
        for index in iterate_until_deadline(2000):
            if extension == "ftruncate":
                os.ftruncate(descriptor, (index + 1) * PAGE_SIZE)
            else:
                os.pwrite(descriptor, b"\0", (index + 1) * PAGE_SIZE - 1)
            with mmap.mmap(descriptor, PAGE_SIZE, offset=index * PAGE_SIZE) as mapping:
                mapping[:] = b"x" * PAGE_SIZE
        os.close(descriptor)

    path = directories[0] / "file"
    path.touch()
    run_processes([extend_and_store], *[[repeat_call, inspect_file, path]] * 4)
    assert set((directories[1] / "file").read_bytes()) == set(b"x")


@for_each_inspection
def test_sendfile_reads_what_the_process_has_written(directories, inspect_file):
    def extend_and_send():
        descriptor = os.open(path, os.O_RDWR)
        output_descriptor = os.memfd_create("output")
        for index in iterate_until_deadline(20_000):
            os.write(descriptor, b"x" * 100)
            time.sleep(0.0005)
            assert os.sendfile(output_descriptor, descriptor, index * 100, 100) == 100

    path = directories[0] / "file"
    path.touch()
    run_processes([extend_and_send], *[[repeat_call, inspect_file, path]] * 4)


@for_each_inspection
def test_sendfile_reads_what_another_mount_has_closed(directories, inspect_file):
    def extend_and_send():
        for index in iterate_until_deadline():
            with open(directories[1] / "file", "ab") as file:
                file.write(b"x" * 100)
            descriptor = os.open(path, os.O_RDONLY)
            assert os.sendfile(output.fileno(), descriptor, index * 100, 100) == 100
            assert os.pread(output.fileno(), 100, output.seek(0)) == b"x" * 100
            os.close(descriptor)

    path = directories[0] / "file"
    path.touch()
    with open(os.memfd_create("output"), "r+b", buffering=0) as output:
        run_processes([extend_and_send], *[[repeat_call, inspect_file, path]] * 4)


@for_each_inspection
@pytest.mark.parametrize("writer_index", [0, 1])
def test_reader_of_a_growing_file_sees_no_zeros(directories, writer_index, inspect_file):
    def append_records():
        descriptor = os.open(directories[writer_index] / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        repeat_call(os.write, descriptor, b"x" * 100)

    def read_records():
        descriptor = os.open(path, os.O_RDONLY)
        for _ in iterate_until_deadline():
            data = os.read(descriptor, 65536)
            assert data == b"x" * len(data)

    path = directories[0] / "file"
    path.write_bytes(b"x" * 100_000)
    run_processes([append_records], *[[read_records], [repeat_call, inspect_file, path]] * 2)


@pytest.mark.parametrize("writer_index", [0, 1])
def test_reader_of_a_rewritten_file_sees_no_zeros(directories, writer_index):
    def rewrite_file():
        # On any file system, a truncation within a page zeroes bytes that a concurrent read may be copying.
        (directories[writer_index] / "file").write_bytes(b"x" * PAGE_SIZE * random.randrange(5, 75))

    def read_records():
        for _ in iterate_until_deadline():
            data = os.pread(descriptor, 30_000, random.randrange(300_000))
            assert data == b"x" * len(data)

    path = directories[0] / "file"
    path.write_bytes(b"x" * 100_000)
    descriptor = os.open(path, os.O_RDONLY)
    run_processes([repeat_call, rewrite_file], *[[read_records], [repeat_call, os.stat, path]] * 2)
    os.close(descriptor)


def test_reader_sees_each_append_only_at_its_final_offset(directories):
    def append_records(directory, record):
        descriptor = os.open(directory / "file", os.O_RDWR)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)  # Such a descriptor uses the page cache on every kernel.
        for _ in iterate_until_deadline():
            os.write(descriptor, record)
            os.fsync(descriptor)

    def copy_records(index, directory):
        descriptor = os.open(directory / "file", os.O_RDONLY)
        parts = [os.read(descriptor, os.fstat(descriptor).st_size) for _ in iterate_until_deadline()]
        (directory / f"copy-{index}").write_bytes(b"".join(parts))

    (directories[0] / "file").write_bytes(b"x" * 32768)
    run_processes([append_records, directories[0], b"a" * 64], [append_records, directories[1], b"b" * 64],
                  *([copy_records, *reader] for reader in enumerate(2 * directories)))
    content = (directories[0] / "file").read_bytes()
    for index in range(4):
        assert content.startswith((directories[0] / f"copy-{index}").read_bytes())


def test_stores_to_the_last_page_keep_the_appends_of_another_mount(directories):
    def append_records():
        descriptor = os.open(directories[1] / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        for _ in iterate_until_deadline(PAGE_SIZE - 2):
            os.write(descriptor, b"x")

    def store_and_flush():
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
            for index in iterate_until_deadline():
                mapping[0] = index % 256
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Starts a writeback.

    path = directories[0] / "file"
    path.write_bytes(b"x")
    run_processes([append_records], *[[store_and_flush], [repeat_call, os.stat, path]] * 2)
    assert set((directories[1] / "file").read_bytes()[1:]) == set(b"x")


def test_process_reads_its_own_write_while_others_open_and_read(directories):
    def write_and_read():
        descriptor = os.open(path, os.O_RDWR)
        for index in iterate_until_deadline():
            os.pwrite(descriptor, struct.pack("Q", index) * 1100, 0)
            assert os.pread(descriptor, 8800, 0) == struct.pack("Q", index) * 1100

    def read_first_page():
        repeat_call(os.pread, os.open(path, os.O_RDONLY), 8, 0)

    path = directories[0] / "file"
    path.write_bytes(bytes(20_000))
    run_processes([write_and_read], *[[read_first_page], [repeat_call, open_and_close, path]] * 2)


@pytest.mark.parametrize("mount_count", [1, 2])
def test_writers_of_one_page_keep_their_own_bytes(directories, mount_count):
    def increment_counter(index, directory, method):
        descriptor = os.open(directory / f"link-{index}", os.O_RDWR)
        write_descriptor = os.open(directory / "file", os.O_WRONLY) if method == "write_only" else descriptor
        mapping = mmap.mmap(descriptor, PAGE_SIZE)
        for count in iterate_until_deadline():
            assert struct.unpack_from("Q", mapping, 8 * index) == (count,), method
            assert os.pread(descriptor, 8, 8 * index) == struct.pack("Q", count), method
            if method == "mapping":
                mapping[8 * index:8 * index + 8] = struct.pack("Q", count + 1)
            else:
                os.pwrite(write_descriptor, struct.pack("Q", count + 1), 8 * index)
            if random.random() < 0.05:
                os.fsync(write_descriptor)
            time.sleep(0.001)
        os.fsync(write_descriptor)
        (directory / f"count-{index}").write_bytes(struct.pack("Q", count + 1))

    writers = [(directory, method) for directory in directories[:mount_count]
               for method in ("mapping", "read_write", "write_only")]
    (directories[0] / "file").write_bytes(bytes(PAGE_SIZE))
    for index in range(len(writers)):
        os.link(directories[0] / "file", directories[0] / f"link-{index}")
    run_processes(*([increment_counter, index, *writer] for index, writer in enumerate(writers)),
                  [repeat_call, read_file, directories[0] / "file"])
    expected = b"".join((directories[1] / f"count-{index}").read_bytes() for index in range(len(writers)))
    assert (directories[1] / "file").read_bytes()[:len(expected)] == expected


def lock_description(descriptor, operation):
    lock_type = {fcntl.LOCK_EX: fcntl.F_WRLCK, fcntl.LOCK_UN: fcntl.F_UNLCK}[operation]
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", lock_type, 0, 0, 0, 0))


@pytest.mark.parametrize("release", ["unlock", "exit"])
@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf, lock_description])
def test_locked_log_matches_its_mapped_header(directories, lock_function, release):
    def append_record(path):
        descriptor = os.open(path, os.O_RDWR)
        header = mmap.mmap(descriptor, 8)
        header.read()
        lock_function(descriptor, fcntl.LOCK_EX)
        (record_count,) = struct.unpack("Q", header)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 8 + 8 * record_count
        os.write(descriptor, struct.pack("Q", record_count))
        header[:] = struct.pack("Q", record_count + 1)
        if release == "unlock":
            lock_function(descriptor, fcntl.LOCK_UN)
        os._exit(0)

    (directories[0] / "log").write_bytes(bytes(8))
    run_processes(*([repeat_call, run_processes, [append_record, directory / "log"]] for directory in 2 * directories))
    record_count, *records = memoryview((directories[1] / "log").read_bytes()).cast("Q")
    assert record_count >= 4 and records == list(range(record_count))


@pytest.mark.parametrize("mount_indexes", [(0, 0), (0, 1)])
def test_two_holders_convert_their_shared_flock(directories, mount_indexes):
    def convert_lock(directory):
        descriptor = os.open(directory / "file", os.O_RDWR | os.O_CREAT)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        barrier.wait()
        signal.alarm(20)
        fcntl.flock(descriptor, fcntl.LOCK_EX)

    barrier = multiprocessing.Barrier(2)
    run_processes(*([convert_lock, directories[index]] for index in mount_indexes))


@pytest.mark.parametrize("pragma", ["journal_mode=DELETE", "journal_mode=TRUNCATE", "journal_mode=PERSIST",
                                    "mmap_size=100000000"])
def test_sqlite_keeps_the_rows_of_two_mounts(directories, pragma):
    def insert_rows(writer_id, directory):
        database = sqlite3.connect(directory / "database", timeout=100, isolation_level=None)
        database.execute(f"PRAGMA {pragma}")
        for index in iterate_until_deadline():
            database.execute("INSERT INTO rows VALUES (?, randomblob(3000))", [writer_id])
            assert database.execute("SELECT count(*) FROM rows WHERE writer = ?", [writer_id]).fetchall() == [
                (index + 1,)]

    with contextlib.closing(sqlite3.connect(directories[0] / "database", isolation_level=None)) as database:
        database.execute("CREATE TABLE rows (writer, data)")
    run_processes(*([insert_rows, *writer] for writer in enumerate(2 * directories)))
    with contextlib.closing(sqlite3.connect(directories[1] / "database")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
