"""Measures the TCP round trip and bandwidth to another machine, and the sync time and write rate of a local disk."""

import argparse
import json
import os
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.processes import Json

SAMPLE_COUNT = 1000
TRANSFER_SECONDS = 3
BARRIER_TIMEOUT_SECONDS = 600
BLOCK_BYTES = 1 << 20
DISK_BLOCK_COUNT = 256


def sample_latency(operation: Callable[[], object]) -> Json:
    milliseconds = []
    for _ in range(SAMPLE_COUNT):
        start_time = time.perf_counter()
        operation()
        milliseconds.append(1e3 * (time.perf_counter() - start_time))
        time.sleep(0.001)
    return {"p50_ms": statistics.median(milliseconds), "p99_ms": statistics.quantiles(milliseconds, n=100)[98]}


def answer_measurements(host: str, port: int, sender_count: int) -> Json:
    """Echoes SAMPLE_COUNT bytes to each sender, then receives from all at once and returns their total rate."""
    start_times: list[float] = []
    barrier = threading.Barrier(sender_count, lambda: start_times.append(time.monotonic()))

    def answer_sender(connection: socket.socket) -> int:
        with connection:
            for _ in range(SAMPLE_COUNT - 1):
                connection.sendall(connection.recv(1))
            barrier.wait(BARRIER_TIMEOUT_SECONDS)
            connection.sendall(connection.recv(1))
            block = bytearray(BLOCK_BYTES)
            return sum(iter(lambda: connection.recv_into(block), 0))

    with socket.create_server((host, port)) as listener, ThreadPoolExecutor(sender_count) as executor:
        byte_count = sum(executor.map(answer_sender, (listener.accept()[0] for _ in range(sender_count))))
    return {"received_mb_per_second": byte_count / (time.monotonic() - start_times[0]) / 1e6}


def measure_network(host: str, port: int) -> Json:
    with socket.create_connection((host, port)) as connection:
        round_trip = sample_latency(lambda: (connection.send(b"x"), connection.recv(1)))
        block = os.urandom(BLOCK_BYTES)
        byte_count = 0
        start_time = time.monotonic()
        while time.monotonic() - start_time < TRANSFER_SECONDS:
            byte_count += connection.send(block)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        return {"round_trip": round_trip, "network_mb_per_second": byte_count / (time.monotonic() - start_time) / 1e6}


def measure_disk(directory: Path) -> Json:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        block = os.urandom(BLOCK_BYTES)
        start_time = time.monotonic()
        for _ in range(DISK_BLOCK_COUNT):
            file.write(block)
        os.fsync(file.fileno())
        rate = DISK_BLOCK_COUNT * BLOCK_BYTES / (time.monotonic() - start_time) / 1e6
        file.seek(0)

        def write_and_sync() -> None:
            file.write(block[:4096])
            os.fdatasync(file.fileno())

        sync = sample_latency(write_and_sync)
        return {"sync": sync, "disk_mb_per_second": rate}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["answer", "measure"], help="start `answer` first, on the other machine")
    parser.add_argument("host", help="the address of the machine that answers")
    parser.add_argument("--port", type=int, default=7459)
    parser.add_argument("--senders", type=int, default=1, help="for `answer`: the number of machines that measure")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="a directory on the disk to measure")
    arguments = parser.parse_args()
    if arguments.action == "answer":
        print(json.dumps(answer_measurements(arguments.host, arguments.port, arguments.senders)))
    else:
        print(json.dumps(measure_network(arguments.host, arguments.port) | measure_disk(arguments.directory)))
