"""Measures reads of files of 1-4 MiB through the mounts of any file system."""

import os
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from local_cluster import ExperimentError

THREAD_COUNT = 64
MINIMUM_FILE_BYTES = 1 << 20
MAXIMUM_FILE_BYTES = 4 << 20


def measure_mount_reads(mounts: Sequence[Path], file_count: int) -> float:
    """Returns MB/s. The first mount writes the files, and reads them into the servers' page cache. Each other mount
    then reads every file once, so that no client has it cached."""
    random_bytes = os.urandom(MAXIMUM_FILE_BYTES + file_count)
    generator = random.Random(1)
    contents = [memoryview(random_bytes)[index:index + generator.randint(MINIMUM_FILE_BYTES, MAXIMUM_FILE_BYTES)]
                for index in range(file_count)]
    buffers: SimpleQueue[bytearray] = SimpleQueue()
    for _ in range(THREAD_COUNT):
        buffers.put(bytearray(MAXIMUM_FILE_BYTES + 1))
    directory = f"reads-{time.time_ns()}"
    (mounts[0] / directory).mkdir()

    def write_file(index: int) -> None:
        with open(mounts[0] / directory / str(index), "wb", buffering=0) as output_file:
            output_file.write(contents[index])
            os.fsync(output_file.fileno())

    def read_file(mount: Path, index: int) -> int:
        buffer = buffers.get()
        try:
            with open(mount / directory / str(index), "rb") as input_file:
                size = input_file.readinto(buffer)
            if size != len(contents[index]) or not buffer.startswith(contents[index]):
                raise ExperimentError(f"file {index} differs on {mount}")
            return size
        finally:
            buffers.put(buffer)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(write_file, range(file_count)))
        list(executor.map(read_file, [mounts[0]] * file_count, range(file_count)))
        start_time = time.monotonic()
        reads = [executor.submit(read_file, mount, index) for index in range(file_count) for mount in mounts[1:]]
        return sum(read.result() for read in reads) / (time.monotonic() - start_time) / 1e6
