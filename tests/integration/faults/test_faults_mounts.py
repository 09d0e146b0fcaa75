"""The sequences of test_mount_reference.py keep their results through faults, beside fault_support's load."""
import contextlib
import itertools
import multiprocessing
import random
import time

import pytest

import test_mount_reference as reference
from fault_support import iterate_rounds, run_checked_load
from mount_support import requires_fuse

pytestmark = requires_fuse

MOUNT_COUNT = 3
SEQUENCES = {
    "content": lambda *arguments: reference.test_content_under_a_lock_that_changes_mounts(*arguments, 300_000),
    "locks": reference.test_locks_of_open_file_descriptions,
    "names": lambda *arguments: reference.test_names_and_held_inodes(*arguments, holds_directories=True),
}


def run_sequences(cluster, local_directory, kind, is_stopping):
    for seed in itertools.count(random.randrange(1 << 32)):
        name = f"{kind}-{seed}"
        print(name, flush=True)
        directories = [cluster.get_mount(index) / name for index in random.sample(range(MOUNT_COUNT), 2)]
        for directory in (directories[0], local_directory / name):
            directory.mkdir(0o755)
        with contextlib.suppress(pytest.xfail.Exception):  # Raised after the last step, for the order of two errors.
            SEQUENCES[kind](directories, local_directory / name, seed)
        if is_stopping.is_set():
            return


def test_stopped_clocks_of_mounts_and_servers_change_no_result(pause_machine, start_cluster, tmp_path):
    cluster = start_cluster(4, MOUNT_COUNT)
    context = multiprocessing.get_context("fork")
    is_stopping = context.Event()
    processes = [context.Process(target=run_sequences, args=(cluster, tmp_path, kind, is_stopping), daemon=True)
                 for kind in SEQUENCES]
    with run_checked_load(cluster, tmp_path, MOUNT_COUNT) as load:
        for process in processes:
            process.start()
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            for index in range(MOUNT_COUNT):
                with pause_machine(cluster.get_mount_pid(index), cluster.get_server_pid(index)):
                    time.sleep(3)  # Longer than a directory lease, and shorter than a file lock lasts.
                load.wait_for_progress()
            cluster.kill_server(random.randrange(6))
            load.wait_for_progress()
            cluster.start()
            cluster.wait_until_healthy()
        is_stopping.set()
        for process in processes:
            process.join(300)
        assert [process.exitcode for process in processes] == [0] * len(processes)
