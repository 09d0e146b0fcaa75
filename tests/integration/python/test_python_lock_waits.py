"""File.flock while it waits."""
import concurrent.futures
import fcntl
import signal
import sys
import time

import pytest

from local_cluster import import_hlfs, pause_processes

hlfs = import_hlfs()


def test_waiter_keeps_its_position_in_the_queue(mounted_cluster, directories):
    order = []

    def lock_and_unlock(name, flock):
        flock(fcntl.LOCK_EX)
        order.append(name)
        flock(fcntl.LOCK_UN)

    with (open(directories[0] / "file", "wb") as holder, open(directories[1] / "file", "rb") as later_waiter,
          hlfs.Client(mounted_cluster.client_config) as client,
          client.open(f"/{directories[0].name}/file", "rb", buffering=0) as waiter,
          concurrent.futures.ThreadPoolExecutor() as pool):
        fcntl.flock(holder, fcntl.LOCK_EX)
        pool.submit(lock_and_unlock, "python", waiter.flock)
        time.sleep(1.5)
        pool.submit(lock_and_unlock, "mount", lambda operation: fcntl.flock(later_waiter, operation))
        time.sleep(2)
        fcntl.flock(holder, fcntl.LOCK_UN)
    assert order == ["python", "mount"]


def test_signal_handler_ends_a_wait_during_an_outage(start_cluster):
    cluster = start_cluster(1)
    with (hlfs.Client(cluster.client_config, timeout=30) as client, client.open("/file", "wb", buffering=0) as file,
          pause_processes(cluster.get_server_pid(0))):
        previous_handler = signal.signal(signal.SIGALRM, lambda *_: sys.exit())
        start_time = time.monotonic()
        with pytest.raises(SystemExit):
            signal.alarm(1)
            file.flock(fcntl.LOCK_EX)
        signal.signal(signal.SIGALRM, previous_handler)
        assert time.monotonic() - start_time < 20
