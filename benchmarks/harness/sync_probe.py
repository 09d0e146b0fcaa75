"""Measures the latency of a durable write on the disk of a directory, as a log experiences it."""

import contextlib
import os
import queue
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

PROBE_INTERVAL_SECONDS = 0.05
BLOCK = bytes(4096)


@contextlib.contextmanager
def start_sync_probe(directory: Path) -> Iterator[Callable[[], list[float]]]:
    """Yields a function that returns the latencies in ms of the writes that have finished since its last call."""
    latencies_ms: queue.SimpleQueue[float] = queue.SimpleQueue()
    is_stopping = threading.Event()

    def probe_disk() -> None:
        with open(directory / "sync-probe", "wb", buffering=0) as file:
            while not is_stopping.wait(PROBE_INTERVAL_SECONDS):
                start_time = time.monotonic()
                os.pwrite(file.fileno(), BLOCK, 0)
                os.fdatasync(file.fileno())
                latencies_ms.put(round(1000 * (time.monotonic() - start_time), 3))

    thread = threading.Thread(target=probe_disk)
    thread.start()
    try:
        yield lambda: [latencies_ms.get() for _ in range(latencies_ms.qsize())]
    finally:
        is_stopping.set()
        thread.join()
