"""The progress of a divided write while other writes exhaust the mount's memory limit for collected parts."""
import concurrent.futures
import os
import subprocess
import time

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import pause_processes, wait_until
from mount_support import MIB, requires_fuse
from test_faults_network import private_network  # noqa: F401

pytestmark = [requires_fuse, pytest.mark.native_only]

RESERVATION_TIMEOUT_SECONDS = 2
THROTTLE_COMMAND = "tc qdisc add dev lo root tbf rate 200mbit burst 1mb latency 50ms".split()


def open_files(directory, file_count, flags=0):
    descriptors = [os.open(directory / f"{flags}-{index}", os.O_WRONLY | os.O_CREAT | flags)
                   for index in range(file_count)]
    for descriptor in descriptors:
        os.write(descriptor, bytes(4096))
    return descriptors


def test_large_write_is_not_starved_by_smaller_writes(private_network, start_cluster):  # noqa: F811
    skip_unless_command_succeeds("unshare", "--net", *THROTTLE_COMMAND)
    writer_count, writes_per_writer = 80, 10
    cluster = start_cluster(1, 1)
    descriptors = open_files(cluster.get_mount(0), writer_count + 8)
    data = memoryview(b"x" * (4 * MIB))
    written_counts = []

    def write_small_blocks(descriptor):
        for _ in range(writes_per_writer):
            if not all(writer.done() for writer in large_writers):
                written_counts.append(os.write(descriptor, data[:MIB + 100]))

    def write_large_block(descriptor):
        wait_until(lambda: len(written_counts) >= 330, timeout=120)  # More than the client's buffer holds.
        assert os.write(descriptor, data) == len(data)
        return len(written_counts)

    subprocess.run(THROTTLE_COMMAND, check=True)
    with concurrent.futures.ThreadPoolExecutor(len(descriptors)) as executor:
        large_writers = [executor.submit(write_large_block, descriptor) for descriptor in descriptors[writer_count:]]
        list(executor.map(write_small_blocks, descriptors[:writer_count]))
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    for descriptor in descriptors:
        os.close(descriptor)
    small_write_count = max(writer.result() for writer in large_writers)
    print(f"small_write_count={small_write_count}")
    assert small_write_count < writer_count * (writes_per_writer - 3)


@pytest.mark.exclusive_processors
def test_blocked_synchronous_appends_do_not_delay_buffered_writes(start_cluster):
    cluster = start_cluster(1, 1)
    descriptors = open_files(cluster.get_mount(0), 16, os.O_APPEND | os.O_SYNC)
    buffered_descriptor, = open_files(cluster.get_mount(0), 1)
    durations = []

    def measure_writes():
        for _ in range(8):
            time.sleep(0.1)
            start_time = time.monotonic()
            os.write(buffered_descriptor, bytes(5000))
            durations.append(time.monotonic() - start_time)

    with (concurrent.futures.ThreadPoolExecutor(len(descriptors) + 1) as executor,
          pause_processes(cluster.get_server_pid(0))):
        written_counts = executor.map(lambda descriptor: os.write(descriptor, bytes(4 * MIB)), descriptors)
        executor.submit(measure_writes).result(timeout=30)
    for descriptor in (buffered_descriptor, *descriptors):
        os.close(descriptor)
    assert set(written_counts) == {4 * MIB}
    assert min(durations[-3:]) < RESERVATION_TIMEOUT_SECONDS / 2, durations
