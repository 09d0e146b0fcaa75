"""The lock of a killed client expires, also if renames keep moving its file."""
import contextlib
import fcntl
import itertools
import multiprocessing
import os
import signal
import time

import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()

LOCK_TIMEOUT_SECONDS = 15


def lock_and_kill_process(config, path):
    file = hlfs.Client(config).open(path, "rb", buffering=0)
    file.flock(fcntl.LOCK_EX)
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("moves_file", [False, True])
def test_lock_of_a_killed_client_expires(start_cluster, moves_file):
    cluster = start_cluster(3)
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/job0", b"content")
    holder = multiprocessing.get_context("fork").Process(
        target=lock_and_kill_process, args=(cluster.client_config, "/job0"))
    holder.start()
    holder.join()
    assert holder.exitcode == -signal.SIGKILL
    paths = (f"/job{index}" for index in itertools.count())
    path = next(paths)
    with hlfs.Client(cluster.client_config) as client, client.open(path, "rb", buffering=0) as file:
        deadline = time.monotonic() + 4 * LOCK_TIMEOUT_SECONDS
        is_locked = False
        while not is_locked and time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                file.flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_locked = True
            while moves_file and (info := cluster.run_json("info", path))["data_server"] == info["hashed_server"]:
                client.rename(path, path := next(paths))
    assert is_locked
