"""Measures how fast a disk stores durable files of a few MiB."""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Json

FILE_BYTES = 5 << 19
THREAD_COUNT = 32
REPLICA_COUNT = 3


def measure_write_rate(parent_directory: Path, seconds: float, open_flags: int) -> float:
    """Returns MB/s."""
    content = mmap.mmap(-1, FILE_BYTES)  # Page-aligned, as O_DIRECT requires.
    content.write(os.urandom(FILE_BYTES))
    with tempfile.TemporaryDirectory(prefix="hlfs-disk-", dir=parent_directory) as directory:
        start_time = time.monotonic()

        def write_files(thread_index: int) -> int:
            byte_count = 0
            while time.monotonic() < start_time + seconds:
                descriptor = os.open(f"{directory}/{thread_index}-{byte_count}", os.O_WRONLY | os.O_CREAT | open_flags)
                byte_count += os.write(descriptor, content)
                os.fdatasync(descriptor)
                os.close(descriptor)
            return byte_count

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            return sum(executor.map(write_files, range(THREAD_COUNT))) / (time.monotonic() - start_time) / 1e6


def measure_disk_limit(parent_directory: Path, seconds: float = 3) -> Json:
    buffered_rate = measure_write_rate(parent_directory, seconds, 0)
    direct_rate = measure_write_rate(parent_directory, seconds, os.O_DIRECT)
    return {"buffered_mb_per_second": buffered_rate, "direct_mb_per_second": direct_rate,
            "three_copies_mb_per_second": max(buffered_rate, direct_rate) / REPLICA_COUNT}
