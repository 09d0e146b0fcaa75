"""The order of file times while the wall clocks of the servers step."""
import contextlib
import os
import pathlib
import struct
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import HARNESS_DIRECTORY, HLFS_BINARY, import_hlfs
from mount_support import requires_fuse
from test_faults_killed_jobs import isolate_worker, private_network  # noqa: F401
from test_faults_late_changes import AS_WORKER

hlfs = import_hlfs()
pytestmark = pytest.mark.native_only

PRELOAD_LIBRARY = pathlib.Path(HLFS_BINARY).with_name("libwall_clock_offset.so")
BUFFERED_WRITER_SCRIPT = """
import sys
from local_cluster import import_hlfs
hlfs = import_hlfs()
with hlfs.Client(sys.argv[1]) as client, hlfs.file.QueuedFile(client.open("/later", "wb").detach()) as file:
    input("opened\\n")
    file.write(b"x")
    input("written\\n")
"""


@pytest.fixture
def set_clock_offset(tmp_path, monkeypatch):
    """A function that sets the wall clock offset of the processes that the test starts."""
    offset_path = tmp_path / "offset"
    offset_path.write_bytes(struct.pack("q", 0))
    monkeypatch.setenv("HLFS_WALL_CLOCK_OFFSET_FILE", str(offset_path))
    monkeypatch.setenv("LD_PRELOAD", str(PRELOAD_LIBRARY), prepend=":")

    def write_offset(offset_seconds):
        with open(offset_path, "r+b") as file:
            file.write(struct.pack("q", offset_seconds))
    return write_offset


def rewrite_file(client, path):
    """Returns the new st_mtime_ns."""
    client.write_bytes(path, b"x")
    return client.stat(path).st_mtime_ns


def test_unrelated_writes_stay_ordered_after_a_step(start_cluster, set_clock_offset):
    cluster = start_cluster(3, shards_per_server=1)
    with hlfs.Client(cluster.client_config) as first, hlfs.Client(cluster.client_config) as second:
        paths = {}
        for path in (f"/{index}" for index in range(100)):
            first.write_bytes(path, b"x")
            paths[cluster.run_json("info", path)["hashed_server"]] = path
            if len(paths) == 3:
                break
        times = []
        for offset_seconds in (0, 30):
            set_clock_offset(offset_seconds)
            for _ in range(200):  # At least 4 s, in which every server polls the time.
                for client, path in ((first, paths[1]), (second, paths[2])):
                    times.append(rewrite_file(client, path))
                    time.sleep(0.01)
    assert times[-1] < time.time_ns() + 10**9, "the time has stepped"
    assert min(later - earlier for earlier, later in zip(times, times[1:])) > 0


def test_buffered_write_keeps_its_time_in_a_range_that_a_step_once_skipped(start_cluster, set_clock_offset):
    cluster = start_cluster(1, shards_per_server=1)
    for offset_seconds in (0, 3599, -10):
        set_clock_offset(offset_seconds)
        time.sleep(5)
    time.sleep(5)
    with hlfs.Client(cluster.client_config) as client:
        with hlfs.file.QueuedFile(client.open("/input", "wb").detach()) as file:
            file.write(b"x")
            time.sleep(0.2)
            output_time = rewrite_file(client, "/output")
        assert client.stat("/input").st_mtime_ns < output_time


def test_time_starts_at_the_wall_clock_after_a_full_stop(start_cluster, set_clock_offset):
    cluster = start_cluster(3, shards_per_server=1)
    with hlfs.Client(cluster.client_config) as client:
        rewrite_file(client, "/file")
        cluster.stop()
        set_clock_offset(600)
        cluster.start()
        start_time = time.time_ns()
        assert start_time - 10**9 < rewrite_file(client, "/file") - 600 * 10**9 < time.time_ns() + 10**9


@requires_fuse
@pytest.mark.usefixtures("private_network")
@pytest.mark.parametrize("step_seconds", [1, 600, 7200])
def test_write_in_a_partition_stays_ordered_after_a_step(start_cluster, set_clock_offset, step_seconds):
    cluster = start_cluster(1, shards_per_server=1)
    command = [*AS_WORKER, sys.executable, "-Buc", BUFFERED_WRITER_SCRIPT, cluster.client_config]
    with (hlfs.Client(cluster.client_config) as client,
          subprocess.Popen(command, bufsize=0, cwd=HARNESS_DIRECTORY, env=os.environ | {"LD_PRELOAD": ""},
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer):
        assert writer.stdout.readline() == b"opened\n"
        with isolate_worker():
            set_clock_offset(step_seconds)
            time.sleep(5)  # The server has noticed the step.
            earlier_time = rewrite_file(client, "/earlier")
            time.sleep(0.1)  # The slew has added less than 2 ms.
            writer.stdin.write(b"\n")
            assert writer.stdout.readline() == b"written\n"
        writer.stdin.write(b"\n")
        assert writer.wait(timeout=60) == 0
        later_time = client.stat("/later").st_mtime_ns
    with expect_failure("missed-clock-step-reverses-mtime",
                        is_intermittent=True) if step_seconds >= 3600 else contextlib.nullcontext():
        assert later_time > earlier_time
