"""What one mount sees of another mount's operations."""
import concurrent.futures
import contextlib
import errno
import mmap
import os
import resource
import subprocess
import threading

import pytest

from local_cluster import wait_until
from mount_support import MIB, expect_errno


def run_concurrently(*functions):
    barrier = threading.Barrier(len(functions))

    def run_function(function):
        barrier.wait()
        return function()

    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        return list(executor.map(run_function, functions))


def test_neither_positive_nor_negative_entries_outlive_a_rename(directories):
    worker, scheduler = directories
    for index in range(100):
        (worker / f"{index}.tmp").write_bytes(b"result")
        assert (scheduler / f"{index}.tmp").exists() and not (scheduler / f"{index}.bam").exists()
        os.rename(worker / f"{index}.tmp", worker / f"{index}.bam")
        assert (scheduler / f"{index}.bam").exists() and not (scheduler / f"{index}.tmp").exists()


@pytest.mark.parametrize("renaming_mount", [0, 1])
@pytest.mark.native_only
def test_frequently_resolved_directory_is_renamed_atomically(directories, renaming_mount):
    observer, renamer = directories[0], directories[renaming_mount]
    (renamer / "0/run").mkdir(parents=True)
    for index in range(4):
        for _ in range(10_000):
            os.stat(observer / f"{index}/run")
        os.rename(renamer / str(index), renamer / str(index + 1))
        assert not (observer / f"{index}/run").exists()


@pytest.mark.parametrize("create_source", [os.mkdir, os.mknod])
def test_exactly_one_of_two_equal_renames_succeeds(directories, create_source):
    def try_rename(directory):
        with contextlib.suppress(FileNotFoundError):
            os.rename(directory / f"{index}.tmp", directory / str(index))
            return True
        return False

    for index in range(300):
        create_source(directories[0] / f"{index}.tmp")
        assert sum(run_concurrently(lambda: try_rename(directories[0]), lambda: try_rename(directories[1]))) == 1


def test_directory_that_is_moved_during_a_rename_onto_it_stays_usable(directories):
    def rename_onto_target():
        try:
            os.rename(first / "source", first / "target")
        except OSError as error:
            assert error.errno == errno.ENOTEMPTY

    for index in range(200):
        first, second = (directory / str(index) for directory in directories)
        (second / "source").mkdir(parents=True)
        (second / "target/child").mkdir(parents=True)
        descriptor = os.open(first / "target", os.O_PATH)
        try:
            run_concurrently(rename_onto_target, lambda: os.rename(second / "target", second / "moved"))
            os.rmdir("child", dir_fd=descriptor)
        finally:
            os.close(descriptor)


@pytest.mark.parametrize("flags", [os.O_PATH, os.O_RDONLY])
@pytest.mark.parametrize("has_successor", [False, True])
def test_link_of_a_descriptor_follows_the_file(directories, flags, has_successor):
    first, second = directories
    (second / "file").write_bytes(b"opened")
    with contextlib.ExitStack() as stack:
        directory, descriptor = os.open(first, os.O_PATH), os.open(first / "file", flags)
        stack.callback(os.close, directory)
        stack.callback(os.close, descriptor)
        subprocess.run("mv file moved" + " && echo successor >file" * has_successor, shell=True, cwd=second, check=True)
        os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory)
    assert (second / "link").read_bytes() == b"opened"


def test_concurrent_creates_open_one_file(directories):
    def append_byte(directory):
        with open(directory / str(index), "ab") as file:
            file.write(b"x")

    for index in range(200):
        run_concurrently(lambda: append_byte(directories[0]), lambda: append_byte(directories[1]))
        assert (directories[0] / str(index)).read_bytes() == b"xx"


def test_replaced_name_is_always_readable_and_linkable(directories):
    (directories[0] / "latest").write_bytes(bytes(5000))

    def replace_file(directory, value):
        for _ in range(200):
            (directory / f"new{value}").write_bytes(bytes([value]) * 5000)
            os.rename(directory / f"new{value}", directory / "latest")

    def read_file(directory):
        for _ in range(1000):
            content = (directory / "latest").read_bytes()
            assert content == content[:1] * 5000 and content

    def link_file(directory):
        for index in range(200):
            os.link(directory / "latest", directory / f"link{index}")

    first, second = directories
    run_concurrently(lambda: replace_file(first, 1), lambda: replace_file(first, 2), lambda: read_file(first),
                     lambda: read_file(second), lambda: link_file(second))


@pytest.mark.parametrize("size", [10, 100_000, 2 * MIB])
def test_open_sees_an_overwrite_that_keeps_size_and_mtime(directories, size):
    writer, reader = directories
    (writer / "file").touch()
    os.link(writer / "file", writer / "link")
    for value in range(4):
        with open(writer / "file", "r+b") as file:
            file.write(bytes([value]) * size)
        os.utime(writer / "file", (1, 1))
        for path in (reader / "file", reader / "file", reader / "link", writer / "link"):
            assert path.read_bytes() == bytes([value]) * size


def test_names_of_a_large_file_share_the_page_cache(directories):
    (directories[0] / "reference").write_bytes(os.urandom(4 * MIB))
    os.link(directories[0] / "reference", directories[0] / "link")
    for _ in range(2):
        content = (directories[1] / "reference").read_bytes()
    with open(directories[1] / "link", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        major_fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
        assert mapping[:] == content
        assert resource.getrusage(resource.RUSAGE_THREAD).ru_majflt == major_fault_count


def test_appends_from_two_mounts_do_not_overlap(directories):
    def append_lines(directory, line):
        with open(directory / "log", "ab", buffering=0) as file:
            for _ in range(200):
                file.write(line)
                os.fsync(file.fileno())

    run_concurrently(lambda: append_lines(directories[0], b"first\n"),
                     lambda: append_lines(directories[1], b"second\n"))
    assert sorted((directories[0] / "log").read_bytes().split()) == [b"first"] * 200 + [b"second"] * 200


def test_open_reader_sees_the_file_grow(directories):
    (directories[0] / "log").touch()
    with open(directories[1] / "log", "rb", buffering=0) as reader:
        assert reader.read(10) == b""
        (directories[0] / "log").write_bytes(b"line")
        wait_until(lambda: reader.read(10) == b"line")


def test_working_directory_follows_a_rename_and_a_removal(directories, monkeypatch):
    first, second = directories
    (first / "run").mkdir()
    monkeypatch.chdir(first / "run")
    os.rename(second / "run", second / "done")
    os.mknod("file")
    os.unlink(second / "done/file")
    os.rmdir(second / "done")
    expect_errno(errno.ENOENT, os.mknod, "file")
