"""Reads while the change of a paused client awaits its confirmation."""
import concurrent.futures
import contextlib
import time

import pytest

from local_cluster import import_hlfs, pause_processes
from mount_support import requires_fuse
from test_faults_late_changes import start_library_job

BLOCK_BYTES = 4 << 20


@requires_fuse
@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_paused_writer_delays_no_read_of_another_file(start_cluster):
    cluster = start_cluster(1)
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(start_library_job(cluster))
        stack.callback(job.kill)
        paths = ["/unrelated"] + ["/output"] * 32
        clients = [stack.enter_context(import_hlfs().Client(cluster.client_config)) for _ in paths]
        for path in paths[:2]:
            clients[-1].write_bytes(path, bytes(BLOCK_BYTES))
        files = [stack.enter_context(client.open(path, "rb", buffering=0)) for client, path in zip(clients, paths)]
        with pause_processes(cluster.get_server_pid(0)):
            job.stdin.write(b"\n")
            time.sleep(0.2)
            stack.enter_context(pause_processes(job.pid))
        with concurrent.futures.ThreadPoolExecutor(len(files)) as pool:
            reads = [pool.submit(file.read, BLOCK_BYTES) for file in files[1:]]
            time.sleep(0.3)
            start_time = time.monotonic()
            assert files[0].read(BLOCK_BYTES) == bytes(BLOCK_BYTES)
            duration = time.monotonic() - start_time
        assert all(read.result() for read in reads)
    assert duration < 1
