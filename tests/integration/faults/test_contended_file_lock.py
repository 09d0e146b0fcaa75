"""Thousands of workers take shared locks on one reference file, without any fault."""
import contextlib
import fcntl
import multiprocessing
import random
import threading
import time

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs

hlfs = import_hlfs()

CONTEXT = multiprocessing.get_context("fork")
PROCESS_COUNT = 6
CLIENTS_PER_PROCESS = 100
WORKERS_PER_CLIENT = 5
MEAN_HOLD_SECONDS = 2


def repeat_shared_lock(file, seed):
    generator = random.Random(seed)
    time.sleep(generator.uniform(0, MEAN_HOLD_SECONDS))
    while True:
        file.flock(fcntl.LOCK_SH)
        time.sleep(generator.uniform(0, 2 * MEAN_HOLD_SECONDS))
        file.flock(fcntl.LOCK_UN)


def run_workers(config):
    for client_index in range(CLIENTS_PER_PROCESS):
        client = hlfs.Client(config)
        for worker_index in range(WORKERS_PER_CLIENT):
            file = client.open("/reference", "rb", buffering=0)
            seed = client_index * WORKERS_PER_CLIENT + worker_index
            threading.Thread(target=repeat_shared_lock, args=(file, seed)).start()


def count_elections(cluster):
    return sum(path.read_text().count("serving as the leader") for path in cluster.directory.glob("log/server-*"))


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_shared_locks_do_not_disturb_unrelated_files(start_cluster):
    cluster = start_cluster(3)
    paths = [f"/unrelated{index}" for index in range(24)]
    with hlfs.Client(cluster.client_config) as client:
        for path in paths + ["/reference"]:
            client.write_bytes(path, b"content")
    initial_election_count = count_elections(cluster)
    processes = [CONTEXT.Process(target=run_workers, args=(cluster.client_config,)) for _ in range(PROCESS_COUNT)]
    for process in processes:
        process.start()
    maximum_latency = 0
    try:
        with hlfs.Client(cluster.client_config) as client:
            deadline = time.monotonic() + 30
            while (start_time := time.monotonic()) < deadline:
                with contextlib.suppress(OSError):  # The latency includes a timeout.
                    client.stat(random.choice(paths))
                maximum_latency = max(maximum_latency, time.monotonic() - start_time)
                time.sleep(0.02)
        are_workers_alive = all(process.is_alive() for process in processes)
        election_count = count_elections(cluster) - initial_election_count
    finally:
        for process in processes:
            process.kill()
            process.join()
    with expect_failure("contended-lock-stalls-servers", is_intermittent=True):
        assert are_workers_alive
        assert maximum_latency < 2 and election_count == 0, f"{maximum_latency=:.1f} s, {election_count=}"
