"""The buffered write of a library client while the servers restart with earlier clocks."""
import contextlib
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import HARNESS_DIRECTORY, import_hlfs, pause_processes
from test_wall_clock_step import set_clock_offset  # noqa: F401

hlfs = import_hlfs()
pytestmark = pytest.mark.native_only

WRITER_SCRIPT = """
import sys
from local_cluster import import_hlfs
hlfs = import_hlfs()
with hlfs.Client(sys.argv[1]) as client, hlfs.file.QueuedFile(client.open("/file", "wb").detach()) as file:
    file.write(b".....")
    file.flush()
    file.seek(0)
    input("opened\\n")
    file.write(b"first")
    input("written\\n")
"""


@contextlib.contextmanager
def start_writer(cluster):
    command = [sys.executable, "-Buc", WRITER_SCRIPT, cluster.client_config]
    with subprocess.Popen(command, bufsize=0, cwd=HARNESS_DIRECTORY, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as writer, contextlib.ExitStack() as stack:
        stack.callback(writer.kill)
        assert writer.stdout.readline() == b"opened\n"
        yield writer


def buffer_write(writer):
    writer.stdin.write(b"\n")
    assert writer.stdout.readline() == b"written\n"


def write_file(cluster, content):
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/file", content)


def read_file(cluster):
    with hlfs.Client(cluster.client_config) as client:
        return client.read_bytes("/file")


def test_retry_with_a_time_just_before_the_paused_write_keeps_its_output(start_cluster, set_clock_offset):  # noqa: F811
    cluster = start_cluster(1, shards_per_server=1)
    with start_writer(cluster) as writer:
        time.sleep(10)
        cluster.stop()
        buffer_write(writer)
        with pause_processes(writer.pid):
            set_clock_offset(-8)
            cluster.start()
            write_file(cluster, b"retry")
            time.sleep(65)  # After a minute, the writer sends no timestamp that would reveal the step.
        writer.communicate(b"\n", timeout=120)
    content = read_file(cluster)
    with expect_failure("open-file-loses-fence-after-clock-step", is_intermittent=True):
        assert content == b"retry"


def test_outage_after_a_step_back_refuses_no_later_write(start_cluster, set_clock_offset):  # noqa: F811
    cluster = start_cluster(1, shards_per_server=1)
    write_file(cluster, b".....")
    cluster.stop()
    set_clock_offset(-600)
    cluster.start()
    with start_writer(cluster) as writer:
        write_file(cluster, b"other")
        with pause_processes(cluster.get_server_pid(0)):
            buffer_write(writer)
            time.sleep(14)
        writer.communicate(b"\n", timeout=120)
    content = read_file(cluster)
    with expect_failure("open-file-loses-fence-after-clock-step", is_intermittent=True):
        assert (writer.returncode, content) == (0, b"first")
