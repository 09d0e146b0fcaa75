"""Measures how fast a disk stores durable files of a few MiB."""

import math
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.processes import Json

FILE_BYTES = 5 << 19
HUGE_PAGE_BYTES = 2 << 20
THREAD_COUNT = 32
REPLICA_COUNT = 3
# The indexes of fields in the kernel's statistics of a block device. A sector has 512 bytes.
DEVICE_FIELDS = {"read_count": 0, "read_sectors": 2, "write_count": 4, "write_sectors": 6, "busy_ms": 9,
                 "discard_count": 11, "discard_sectors": 13, "flush_count": 15}


def read_device_counters(directory: Path) -> dict[str, int]:
    """Returns the counters of the block device that holds `directory`."""
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {name: int(fields[index]) for name, index in DEVICE_FIELDS.items()}


def allocate_content(page_advice: int) -> memoryview:
    pages = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)  # Page-aligned, as O_DIRECT requires.
    pages.madvise(page_advice)
    pages.write(os.urandom(FILE_BYTES))
    return memoryview(pages)[:FILE_BYTES]


def measure_write_rate(parent_directory: Path, seconds: float, open_flags: int, page_advice: int,
                       maximum_bytes: float = math.inf) -> float:
    """Returns MB/s. Ends after `seconds` or `maximum_bytes`."""
    content = allocate_content(page_advice)
    with tempfile.TemporaryDirectory(prefix="hlfs-disk-", dir=parent_directory) as directory:
        start_time = time.monotonic()

        def write_files(thread_index: int) -> int:
            byte_count = 0
            while time.monotonic() < start_time + seconds and byte_count < maximum_bytes / THREAD_COUNT:
                descriptor = os.open(f"{directory}/{thread_index}-{byte_count}", os.O_WRONLY | os.O_CREAT | open_flags)
                byte_count += os.write(descriptor, content)
                os.fdatasync(descriptor)
                os.close(descriptor)
            return byte_count

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            return sum(executor.map(write_files, range(THREAD_COUNT))) / (time.monotonic() - start_time) / 1e6


def measure_move_rate(parent_directory: Path, seconds: float = 4) -> float:
    """Returns the MB/s of the disk work of a move: read one copy of a file, write three, and delete the old three."""
    with tempfile.TemporaryDirectory(prefix="hlfs-disk-", dir=parent_directory) as directory:
        def write_copies(name: str, content: memoryview) -> None:
            for replica_index in range(REPLICA_COUNT):
                descriptor = os.open(f"{directory}/{name}-{replica_index}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
                os.write(descriptor, content)
                os.fdatasync(descriptor)
                os.close(descriptor)

        def create_file(thread_index: int) -> memoryview:
            content = allocate_content(mmap.MADV_HUGEPAGE)
            write_copies(f"{thread_index}-0", content)
            return content

        def move_file(thread_index: int, content: memoryview) -> int:
            move_count = 0
            while time.monotonic() < start_time + seconds:
                old_prefix = f"{directory}/{thread_index}-{move_count}"
                descriptor = os.open(f"{old_prefix}-0", os.O_RDONLY | os.O_DIRECT)
                os.readv(descriptor, [content])
                os.close(descriptor)
                move_count += 1
                write_copies(f"{thread_index}-{move_count}", content)
                for replica_index in range(REPLICA_COUNT):
                    os.unlink(f"{old_prefix}-{replica_index}")
            return move_count

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            contents = list(executor.map(create_file, range(THREAD_COUNT)))
            start_time = time.monotonic()
            move_count = sum(executor.map(move_file, range(THREAD_COUNT), contents))
            return move_count * FILE_BYTES / (time.monotonic() - start_time) / 1e6


def measure_disk_limit(parent_directory: Path, seconds: float = 3) -> Json:
    """The limit is that of the fastest method."""
    methods = {"buffered": (0, mmap.MADV_NOHUGEPAGE), "direct": (os.O_DIRECT, mmap.MADV_NOHUGEPAGE),
               "direct_huge_page": (os.O_DIRECT, mmap.MADV_HUGEPAGE)}
    rates = {f"{name}_mb_per_second": measure_write_rate(parent_directory, seconds, *method)
             for name, method in methods.items()}
    return rates | {"three_copies_mb_per_second": max(rates.values()) / REPLICA_COUNT}


def measure_sustained_limit(parent_directory: Path, byte_count: int) -> float:
    """Returns the MB/s of three copies of `byte_count` bytes. A disk with a write cache is faster in a short run."""
    rate = measure_write_rate(parent_directory, math.inf, os.O_DIRECT, mmap.MADV_HUGEPAGE, REPLICA_COUNT * byte_count)
    return rate / REPLICA_COUNT
