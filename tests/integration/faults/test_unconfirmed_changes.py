"""Changes whose confirmation was late, and whose retries then meet an outage."""
import contextlib
import json
import subprocess
import sys
import time

from local_cluster import HARNESS_DIRECTORY, import_hlfs, pause_processes

FILE_COUNT, TIMEOUT_SECONDS = 40, 10
WORKER_SCRIPT = f"""
import concurrent.futures, json, sys, time
from local_cluster import import_hlfs
hlfs = import_hlfs()
client = hlfs.Client(sys.argv[1], timeout={TIMEOUT_SECONDS})
files = [hlfs.file.QueuedFile(client.open("/" + str(index), "r+b").detach()) for index in range({FILE_COUNT})]
def write_file(file):
    start_time, error_number = time.monotonic(), 0
    try:
        file.write(b"new")
        file.fsync()
    except OSError as error:
        error_number = error.errno
    return round(time.monotonic() - start_time, 1), error_number
print(flush=True)
input()
print(json.dumps(sorted(concurrent.futures.ThreadPoolExecutor(len(files)).map(write_file, files))), flush=True)
"""


def test_unconfirmed_writes_fail_at_their_timeout(start_cluster):
    cluster = start_cluster(1)
    server_pid = cluster.get_server_pid(0)
    with contextlib.ExitStack() as stack:
        reader = stack.enter_context(import_hlfs().Client(cluster.client_config))
        for index in range(FILE_COUNT):
            reader.write_bytes(f"/{index}", b"old")
        worker = stack.enter_context(subprocess.Popen(
            [sys.executable, "-Bc", WORKER_SCRIPT, cluster.client_config], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, bufsize=0, cwd=HARNESS_DIRECTORY))
        stack.callback(worker.kill)
        worker.stdout.readline()
        time.sleep(1)  # The reader's accesses must follow the worker's first handle renewal.
        for index in range(FILE_COUNT):
            reader.stat(f"/{index}")
        with contextlib.ExitStack() as client_pause:
            with pause_processes(server_pid):  # Keeps the requests in flight until the client is paused.
                worker.stdin.write(b"\n")
                time.sleep(0.3)
                client_pause.enter_context(pause_processes(worker.pid))
            time.sleep(2.5)
            stack.enter_context(pause_processes(server_pid))
        results = json.loads(worker.stdout.readline())
    assert results[-1][0] < 3 * TIMEOUT_SECONDS, results
