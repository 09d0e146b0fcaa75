"""Reads that are delayed inside the kernel while the mount drops pages or raises the size."""
import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import time

import pytest

from known_issues import expect_failure
from mount_support import MIB, requires_fuse
from test_mount_concurrent_content import iterate_until_deadline, open_and_close, repeat_call, run_processes

pytestmark = requires_fuse


def make_splice_reader():
    read_end, write_end = os.pipe()
    return lambda descriptor, length, offset: os.read(read_end, os.splice(descriptor, write_end, length, offset))


def read_growing_file(directories, writer_index, access_mode, open_file, make_reader):
    """The readers are preempted inside filemap_read only on a kernel with preempt=full."""
    def append_records():
        descriptor = os.open(directories[writer_index] / "file", access_mode | os.O_APPEND | os.O_SYNC)
        repeat_call(os.write, descriptor, b"x" * 10)

    def read_last_bytes():
        os.sched_setaffinity(0, processors)
        os.nice(5)
        descriptor, read_range, offset = open_file(), make_reader(), 100_000 - 1
        for _ in iterate_until_deadline():
            data = read_range(descriptor, 400, offset)
            assert data and 0 not in data
            offset += len(data) - 1

    def preempt_readers():
        os.sched_setaffinity(0, processors)
        repeat_call(time.sleep, 0.00002)

    processors = [sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]]
    path = directories[0] / "file"
    path.write_bytes(b"x" * 100_000)
    run_processes([append_records], [repeat_call, os.stat, path], [preempt_readers], *[[read_last_bytes]] * 8)


@pytest.mark.native_only
@pytest.mark.parametrize("make_reader", [lambda: os.pread, make_splice_reader], ids=["pread", "splice"])
@pytest.mark.parametrize("writer_index, access_mode", [(0, os.O_WRONLY), (0, os.O_RDWR), (1, os.O_WRONLY)])
def test_preempted_reader_of_a_growing_file_sees_no_zeros(directories, writer_index, access_mode, make_reader):
    read_growing_file(directories, writer_index, access_mode, lambda: os.open(directories[0] / "file", os.O_RDONLY),
                      make_reader)


@pytest.mark.native_only
def test_preempted_splice_of_an_inherited_descriptor_sees_no_zeros(directories):
    (directories[0] / "file").touch()
    with open(directories[0] / "file", "rb") as file, expect_failure("unknown-reader-gets-zeros", is_intermittent=True):
        read_growing_file(directories, 0, os.O_WRONLY, file.fileno, make_splice_reader)


def lock_and_unlock(path):
    with open(path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.flock(file, fcntl.LOCK_UN)


def count_bytes_lost_in_mapping(directories, size, flags, access_file=open_and_close):
    """A read past the page cache pins the pages of its buffer, which `access_file` must not drop."""
    def read_into_mapping():
        with open(output_path, "r+b") as output, mmap.mmap(output.fileno(), 0) as mapping:
            for index in range(read_count):
                with open(os.open(directories[0] / f"input-{index % input_count}", flags)) as file:
                    assert os.preadv(file.fileno(), [memoryview(mapping)[index * size:(index + 1) * size]], 0) == size
            mapping.flush()

    input_count, read_count, output_path = 32, 16 * MIB // size, directories[0] / "output"
    for index in range(input_count):
        (directories[1] / f"input-{index}").write_bytes(b"x" * size)
    output_path.touch()
    os.truncate(output_path, read_count * size)
    run_processes([read_into_mapping], *[[repeat_call, access_file, output_path]] * 2)
    return read_count * size - (directories[1] / "output").read_bytes().count(b"x")


@pytest.mark.native_only
@pytest.mark.parametrize("size, flags", [(16384, os.O_RDONLY), (MIB // 2, os.O_RDONLY),
                                         (16384, os.O_RDWR | os.O_APPEND)])
def test_read_into_a_shared_mapping_is_stored(directories, size, flags):
    assert count_bytes_lost_in_mapping(directories, size, flags) == 0


@pytest.mark.native_only
def test_direct_read_into_a_shared_mapping_is_stored(directories):
    with open(directories[0] / "output", "w+b", buffering=0):  # An earlier open may drop the pages much later.
        assert count_bytes_lost_in_mapping(directories, 16384, os.O_DIRECT) == 0


@pytest.mark.native_only
def test_direct_read_into_a_shared_mapping_survives_the_first_opens(directories):
    """The mapping uses the pages that an earlier descriptor has read, so its own descriptor causes no request."""
    def count_lost_bytes(path):
        path.write_bytes(bytes(size))
        with contextlib.ExitStack() as stack:
            reader, output = (stack.enter_context(open(path, mode)) for mode in ("rb", "r+b"))
            source = stack.enter_context(open(os.open(directories[0] / "input", os.O_DIRECT)))
            mapping = stack.enter_context(mmap.mmap(output.fileno(), size))
            reader.read()
            with concurrent.futures.ThreadPoolExecutor() as executor:
                count = executor.submit(os.preadv, source.fileno(), [mapping], 0)
                stack.enter_context(open(path, "rb"))
            assert count.result() == size
        return (directories[1] / path.name).read_bytes().count(0)

    size = 8 * MIB
    (directories[1] / "input").write_bytes(b"x" * size)
    lost_count = sum(count_lost_bytes(directories[0] / str(index)) for index in range(5))
    assert lost_count == 0


@pytest.mark.native_only
def test_direct_read_into_a_shared_mapping_survives_an_unlock(directories):
    lost_count = count_bytes_lost_in_mapping(directories, 16384, os.O_DIRECT, lock_and_unlock)
    assert lost_count == 0


def count_reads_lost_beside_foreign_writes(directories, size):
    """Reads into the first `size` bytes of a mapping, while another mount writes a counter directly after them."""
    def write_counters():
        for index in iterate_until_deadline():
            counter = (index + 1).to_bytes(8, "little")
            os.pwrite(writer.fileno(), counter, size)
            os.fsync(writer)
            assert mapping[size:size + 8] == counter

    lost_count = 0
    (directories[0] / "input").write_bytes(b"x" * size)
    (directories[0] / "output").write_bytes(bytes(2 * MIB))
    with open(os.open(directories[0] / "input", os.O_DIRECT)) as source, \
            open(directories[0] / "output", "r+b") as output, open(directories[1] / "output", "r+b") as writer, \
            mmap.mmap(output.fileno(), 0) as mapping, concurrent.futures.ThreadPoolExecutor() as executor:
        writes = executor.submit(write_counters)
        while not writes.done():
            mapping[:size] = bytes(size)
            assert os.preadv(source.fileno(), [memoryview(mapping)[:size]], 0) == size
            lost_count += mapping[:size] != b"x" * size
        writes.result()
    return lost_count


@pytest.mark.native_only
def test_direct_read_into_a_shared_mapping_survives_a_foreign_write_to_another_page(directories):
    assert count_reads_lost_beside_foreign_writes(directories, MIB) == 0


@pytest.mark.native_only
def test_direct_read_into_a_shared_mapping_survives_a_foreign_write(directories):
    lost_count = count_reads_lost_beside_foreign_writes(directories, MIB - 8)
    with expect_failure("direct-read-into-mapping-is-lost", is_intermittent=True):
        assert lost_count == 0


def test_read_within_one_block_returns_the_bytes_of_one_write(directories):
    def overwrite_file():
        descriptor = os.open(directories[1] / "file", os.O_WRONLY | os.O_DSYNC)
        for index in iterate_until_deadline():
            os.pwrite(descriptor, bytes([index % 256]) * size, 0)

    def read_file():
        for _ in iterate_until_deadline():
            with open(directories[0] / "file", "rb", buffering=0) as file:
                os.pread(file.fileno(), 1, 0)
                data = file.read(size)
            assert data.count(data[0]) == size

    size = MIB // 2
    (directories[0] / "file").write_bytes(bytes(size))
    with expect_failure("mount-read-mixes-writes", is_intermittent=True):
        run_processes([overwrite_file], [read_file])
