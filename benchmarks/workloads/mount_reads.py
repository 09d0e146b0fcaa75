"""Measures reads of files of 1-4 MiB through the mounts of any file system."""

import functools
import os
import random
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness.processes import ExperimentError

# Threads would share the interpreter lock.
PROCESS_COUNT = 64
MINIMUM_FILE_BYTES = 1 << 20
MAXIMUM_FILE_BYTES = 4 << 20


@functools.cache
def get_random_bytes() -> memoryview:
    return memoryview(random.Random(0).randbytes(2 * MAXIMUM_FILE_BYTES))


@functools.cache
def get_read_buffer() -> bytearray:
    return bytearray(MAXIMUM_FILE_BYTES + 1)


def get_content(path: Path) -> memoryview:
    generator = random.Random(path.name)
    offset = generator.randrange(MAXIMUM_FILE_BYTES)
    return get_random_bytes()[offset:offset + generator.randint(MINIMUM_FILE_BYTES, MAXIMUM_FILE_BYTES)]


def write_file(path: Path) -> None:
    with open(path, "wb") as output_file:
        output_file.write(get_content(path))
        output_file.flush()
        os.fsync(output_file.fileno())


def read_file(path: Path) -> int:
    buffer, expected = get_read_buffer(), get_content(path)
    with open(path, "rb") as input_file:
        size = input_file.readinto(buffer)
    if size != len(expected) or not buffer.startswith(expected):
        raise ExperimentError(f"{path} has the wrong content")
    return size


def measure_mount_reads(mounts: Sequence[Path], file_count: int) -> float:
    """Returns MB/s. The first mount writes the files, and reads them into the servers' page cache. Each other mount
    then reads every file once, so that no client has it cached."""
    directory = Path(f"reads-{time.time_ns()}")
    (mounts[0] / directory).mkdir()
    paths = [directory / str(index) for index in range(file_count)]
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        for function in (write_file, read_file):
            list(executor.map(function, [mounts[0] / path for path in paths]))
        start_time = time.monotonic()
        sizes = executor.map(read_file, [mount / path for path in paths for mount in mounts[1:]], chunksize=2)
        return sum(sizes) / (time.monotonic() - start_time) / 1e6
