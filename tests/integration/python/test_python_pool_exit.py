"""The writes of a worker that multiprocessing.Pool terminates, and of a killed process."""
import signal
import subprocess
import sys

import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()

POOL_SCRIPT = """
import multiprocessing, os, signal, sys
sys.path.insert(0, os.path.dirname(sys.argv[1]))
import hlfs

def write_record():
    global log_file
    log_file = hlfs.Client(sys.argv[2]).open("/log", "wb", buffering=0)
    log_file.write(b"record")
    os.write(write_descriptor, b"x")
    signal.pause()  # An idle worker could exit before the signal, or die with a lock of the pool.

read_descriptor, write_descriptor = os.pipe()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(write_record)
    os.read(read_descriptor, 1)
"""
KILLED_SCRIPT = """
import os, signal, sys
sys.path.insert(0, os.path.dirname(sys.argv[1]))
import hlfs

log_file = hlfs.Client(sys.argv[2]).open(sys.argv[3], sys.argv[4], buffering=0)
log_file.write(b"record")
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_terminated_pool_keeps_unbuffered_writes(shared_cluster):
    config = str(shared_cluster.client_config)
    subprocess.run([sys.executable, "-Bc", POOL_SCRIPT, hlfs.__path__[0], config], timeout=120, check=True)
    assert hlfs.Client(config).read_bytes("/log") == b"record"


@pytest.mark.parametrize("mode", ["wb", "w+b", "xb", "ab"])
def test_killed_process_keeps_unbuffered_writes(shared_cluster, mode):
    config, path = str(shared_cluster.client_config), f"/log-{mode}"
    subprocess.run([sys.executable, "-Bc", KILLED_SCRIPT, hlfs.__path__[0], config, path, mode], timeout=120)
    assert hlfs.Client(config).read_bytes(path) == b"record"


@pytest.mark.parametrize("mode", ["wb", "w+b"])
@pytest.mark.parametrize("layer", ["detach()", "raw"])
def test_killed_process_keeps_the_writes_of_a_raw_layer(shared_cluster, layer, mode):
    config, path = str(shared_cluster.client_config), f"/{layer}-{mode}"
    script = KILLED_SCRIPT.replace(", buffering=0)", ")").replace("log_file.write", f"(raw := log_file.{layer}).write")
    result = subprocess.run([sys.executable, "-Bc", script, hlfs.__path__[0], config, path, mode], timeout=120)
    assert result.returncode == -signal.SIGKILL
    assert hlfs.Client(config).read_bytes(path) == b"record"


def test_raw_layer_shares_the_position_and_the_state_of_its_buffer(shared_cluster):
    client = hlfs.Client(shared_cluster.client_config)
    file = client.open("/layers", "wb")
    file.write(b"buffer")
    file.flush()
    file.raw.write(b" raw")
    file.write(b" buffer")
    file.flush()
    file.raw.close()
    assert file.closed and client.read_bytes("/layers") == b"buffer raw buffer"
