"""A reader of a file that grows only by appends gets a prefix of its final content."""
import concurrent.futures
import ctypes
import os
import time

from known_issues import expect_failure
from test_mount_isolation import mount_in_pid_namespace
from test_mount_write_completion import IORING_OP_READ, transfer_with_io_uring


def append_records(path, writer_index, end_time):
    content = bytearray()
    with open(path, "a+b", buffering=0) as file:
        for index in range(10_000):
            if time.monotonic() >= end_time:
                break
            record = b"%d:%d:" % (writer_index, index) + bytes([65 + index % 26]) * (index * 977 % 6000) + b"\n"
            assert file.write(record) == len(record)
            if index % 3 == 2:
                content += os.pread(file.fileno(), 1 << 20, len(content))
            if index % 7 == 6:
                os.fsync(file)
    return content


def read_with_io_uring(descriptor, length):
    buffer = ctypes.create_string_buffer(length)
    count = transfer_with_io_uring(IORING_OP_READ, descriptor, buffer)
    assert count >= 0
    return buffer.raw[:count]


def follow_file(path, end_time, read_bytes):
    content = bytearray()
    with open(path, "rb", buffering=0) as file:
        while time.monotonic() < end_time:
            content += read_bytes(file.fileno(), 1 << 16)
            time.sleep(0.0003)
    return content


def count_wrong_readers(directories, read_bytes):
    paths = [directory / "log" for directory in directories]
    paths[0].touch()
    end_time = time.monotonic() + 2
    with concurrent.futures.ProcessPoolExecutor(5) as pool:
        jobs = [pool.submit(append_records, paths[index % 2], index, end_time) for index in range(3)]
        jobs += [pool.submit(follow_file, path, end_time, read_bytes) for path in paths]
    expected = paths[0].read_bytes()
    return sum(not expected.startswith(job.result()) for job in jobs)


def test_reader_beside_cached_appends_gets_a_prefix(directories):
    assert count_wrong_readers(directories, os.read) == 0


def test_io_uring_reader_beside_cached_appends_gets_a_prefix(directories):
    wrong_count = count_wrong_readers(directories, read_with_io_uring)
    with expect_failure("append-read-at-assumed-offset", is_intermittent=True):
        assert wrong_count == 0


def test_reader_outside_the_pid_namespace_gets_a_prefix(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path):
        wrong_count = count_wrong_readers([tmp_path, cluster.get_mount(0)], os.read)
    with expect_failure("append-read-at-assumed-offset", is_intermittent=True):
        assert wrong_count == 0
