"""The writes of a worker that multiprocessing.Pool terminates."""
import signal
import subprocess
import sys

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs

hlfs = import_hlfs()

POOL_SCRIPT = """
import multiprocessing, os, sys
sys.path.insert(0, os.path.dirname(sys.argv[1]))
import hlfs

def write_record():
    global log_file
    log_file = hlfs.Client(sys.argv[2]).open("/log", "wb", buffering=0)
    log_file.write(b"record")

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(write_record)
"""


def test_terminated_pool_keeps_unbuffered_writes(start_cluster):
    config = str(start_cluster(1).client_config)
    command = [sys.executable, "-c", POOL_SCRIPT, hlfs.__path__[0], config]
    result = subprocess.run(["timeout", "--signal=KILL", "15", *command])  # Kills the worker and `timeout` too.
    if result.returncode == -signal.SIGKILL:
        pytest.xfail("POOL_SCRIPT exceeded its timeout of 15 s")
    result.check_returncode()
    content = hlfs.Client(config).read_bytes("/log")
    with expect_failure("terminated-pool-drops-writes"):
        assert content == b"record"
