"""A killed client's delayed name change, and another client that reads only an attribute that follows from it."""
import contextlib
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import HARNESS_DIRECTORY, import_hlfs, pause_processes
from mount_support import requires_fuse
from test_faults_killed_jobs import isolate_worker, private_network  # noqa: F401
from test_faults_late_changes import AS_WORKER, keep_descriptors_open

pytestmark = requires_fuse

UNLINK_JOB_SCRIPT = """
import sys
from local_cluster import import_hlfs
client = import_hlfs().Client(sys.argv[1])
client.link("/reference", "/link")
client.stat("/link")  # The unlink then needs no lookup.
input("linked\\n")
client.unlink("/link")
"""


@pytest.mark.parametrize("path, attribute", [("/reference", "st_nlink"), ("/", "st_mtime_ns")])
def test_delayed_unlink_does_not_follow_a_stat(private_network, start_cluster, path, attribute):  # noqa: F811
    cluster = start_cluster(1, shards_per_server=1)
    command = [*AS_WORKER, sys.executable, "-Buc", UNLINK_JOB_SCRIPT, cluster.client_config]
    with import_hlfs().Client(cluster.client_config) as client:
        client.write_bytes("/reference", b"x")
        with subprocess.Popen(command, bufsize=0, cwd=HARNESS_DIRECTORY, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as job:
            assert job.stdout.readline() == b"linked\n"
            with keep_descriptors_open(job.pid):
                with isolate_worker():
                    job.stdin.write(b"\n")
                    time.sleep(0.1)
                    job.kill()
                    job.wait(timeout=60)
                    first_value = getattr(client.stat(path), attribute)
                time.sleep(2)  # The lifetime of a request.
                later_value = getattr(client.stat(path), attribute)
    assert later_value == first_value


def test_unlink_of_a_paused_client_delays_a_stat_briefly(start_cluster):
    cluster = start_cluster(1, shards_per_server=1)
    command = [sys.executable, "-Buc", UNLINK_JOB_SCRIPT, cluster.client_config]
    with import_hlfs().Client(cluster.client_config) as client:
        client.write_bytes("/reference", b"x")
        with subprocess.Popen(command, bufsize=0, cwd=HARNESS_DIRECTORY, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as job, contextlib.ExitStack() as stack:
            stack.callback(job.kill)
            assert job.stdout.readline() == b"linked\n"
            assert client.stat("/reference").st_nlink == 2  # The unlink then needs a confirmation.
            with pause_processes(cluster.get_server_pid(0)):
                job.stdin.write(b"\n")
                time.sleep(0.2)
                stack.enter_context(pause_processes(job.pid))
            time.sleep(0.2)
            start_time = time.monotonic()
            client.stat("/reference")
            duration = time.monotonic() - start_time
    with expect_failure("slow-client-delays-shared-reference", is_intermittent=True):
        assert duration < 1
