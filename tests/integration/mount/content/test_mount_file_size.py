"""Calls that use the kernel's size of a file, after another mount has extended it."""
import fcntl
import mmap
import os
import struct
import time

import pytest

from mount_support import MIB, requires_fuse
from test_mount_concurrent_content import iterate_until_deadline, repeat_call, run_processes

pytestmark = requires_fuse


def update_header(path):
    with open(path, "r+b", buffering=0) as file:
        for _ in iterate_until_deadline():
            fcntl.lockf(file, fcntl.LOCK_EX, 8, 0)
            os.pwrite(file.fileno(), bytes(8), 0)
            fcntl.lockf(file, fcntl.LOCK_UN, 8, 0)


@pytest.mark.parametrize("flags, inspect_file", [(os.O_WRONLY, os.stat), (os.O_RDWR, update_header)])
def test_seek_to_the_end_under_a_lock_overwrites_no_record(directories, flags, inspect_file):
    def append_records(writer_id, directory):
        descriptor = os.open(directory / "file", flags)
        for index in iterate_until_deadline():
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 0, 8)
            os.lseek(descriptor, 0, os.SEEK_END)
            os.write(descriptor, struct.pack("Q", writer_id))
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 0, 8)
        (directory / f"count-{writer_id}").write_text(str(index + 1))

    (directories[0] / "file").write_bytes(bytes(8))
    run_processes(*([append_records, *writer] for writer in enumerate(2 * directories, 1)),
                  *([repeat_call, inspect_file, directory / "file"] for directory in directories))
    records = list(memoryview((directories[0] / "file").read_bytes()).cast("Q"))
    for writer_id in range(1, 5):
        assert records.count(writer_id) == int((directories[0] / f"count-{writer_id}").read_text())


def test_new_descriptor_reads_to_the_end_beside_a_writer(directories):
    def append_and_read():
        for index in iterate_until_deadline():
            with open(directories[1] / "file", "ab") as file:
                file.write(b"x")
            assert len(path.read_bytes()) == 20_001 + index

    path = directories[0] / "file"
    path.write_bytes(bytes(20_000))
    with open(path, "r+b") as writer:
        run_processes([append_and_read], [repeat_call, os.pwrite, writer.fileno(), b"header", 0])


@pytest.mark.parametrize("copy_range", [lambda source, target: os.sendfile(target, source, None, MIB),
                                        lambda source, target: os.copy_file_range(source, target, MIB)],
                         ids=["sendfile", "copy_file_range"])
def test_copy_under_a_lock_reaches_the_new_end(directories, copy_range):
    (directories[0] / "file").write_bytes(b"x" * 100_000)
    with open(directories[0] / "file", "rb") as source, open(directories[0] / "copy", "wb") as target:
        with open(directories[1] / "file", "ab") as writer:
            writer.write(b"x" * 200_000)
        fcntl.flock(source, fcntl.LOCK_SH)
        while copy_range(source.fileno(), target.fileno()):
            pass
    assert (directories[1] / "copy").read_bytes() == b"x" * 300_000


def test_mapping_of_an_unlinked_file_reaches_the_size_of_fstat(directories):
    def read_last_byte():
        assert mmap.mmap(reader.fileno(), os.fstat(reader.fileno()).st_size, prot=mmap.PROT_READ)[MIB] == ord("x")

    with open(directories[1] / "file", "wb") as writer, open(directories[0] / "file", "rb") as reader:
        os.unlink(directories[0] / "file")
        os.pwrite(writer.fileno(), b"x", MIB)
        os.fsync(writer.fileno())
        run_processes([read_last_byte])


@pytest.mark.exclusive_processors
def test_seek_to_the_end_does_not_wait_for_its_own_inode_lock(directories):
    durations = []
    with open(directories[1] / "file", "wb", 0) as writer, open(directories[0] / "file", "r+b") as reader:
        for size in range(1, 7):
            writer.write(b"x")
            os.fsync(writer.fileno())
            time.sleep(0.11)  # The mount reuses a size for 100 ms.
            start_time = time.monotonic()
            assert reader.seek(0, os.SEEK_END) == size
            durations.append(time.monotonic() - start_time)
    assert sum(duration >= 2 for duration in durations) <= 1
