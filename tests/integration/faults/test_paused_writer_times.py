"""The mtime of a write that directly follows a pause in which the clocks of its client were stopped."""
import subprocess
import sys
import time

import pytest

from local_cluster import HARNESS_DIRECTORY, import_hlfs

hlfs = import_hlfs()

WRITER_SCRIPT = """
import sys
from local_cluster import import_hlfs
hlfs = import_hlfs()
with hlfs.Client(sys.argv[1]) as client, hlfs.file.QueuedFile(client.open("/later", "wb").detach()) as file:
    input("opened\\n")
    file.write(b"x")
"""


def measure_write_lead(cluster, pause_machine, pause_seconds):
    """Returns by how many nanoseconds the mtime of the write follows that of another client's write in the pause."""
    time.sleep(2)  # The server polls the cluster's time once per second.
    with subprocess.Popen([sys.executable, "-Buc", WRITER_SCRIPT, cluster.client_config], bufsize=0,
                          cwd=HARNESS_DIRECTORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"opened\n"
        with pause_machine(writer.pid):
            time.sleep(pause_seconds)
            cluster.run("put", "-", "/earlier", input="x")
            writer.stdin.write(b"\n")
        assert writer.wait(timeout=60) == 0
    with hlfs.Client(cluster.client_config) as client:
        return client.stat("/later").st_mtime_ns - client.stat("/earlier").st_mtime_ns


@pytest.mark.parametrize("pause_seconds", [0.7, 3])  # Only the longer pause makes the first request expire.
def test_write_after_a_pause_has_a_later_mtime(pause_machine, start_cluster, pause_seconds):
    assert measure_write_lead(start_cluster(1), pause_machine, pause_seconds) > 0
