"""Changes that are in a socket buffer when their killed caller is reaped."""
import os
import subprocess
import sys
import time

from known_issues import expect_failure
from local_cluster import import_hlfs
from mount_support import requires_fuse
from test_faults_killed_jobs import (RETRY_CONTENT, WORKER_USER_ID, isolate_worker, mounts,  # noqa: F401
                                     private_network, start_job)

pytestmark = requires_fuse

AS_WORKER = ["setpriv", f"--reuid={WORKER_USER_ID}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
LIBRARY_JOB_SCRIPT = """
import os, select, sys
from local_cluster import import_hlfs
client = import_hlfs().Client(sys.argv[1])
file = client.open("/output", "wb", buffering=0)
if sys.argv[2:] == ["--fork"] and os.fork() == 0:
    poller = select.poll()
    poller.register(0, select.POLLHUP)
    poller.poll()
    os._exit(0)
input("opened\\n")
file.truncate(1)
"""


def test_large_write_of_a_killed_job_does_not_arrive_after_its_end(mounts):  # noqa: F811
    (mounts[0] / "output").write_bytes(bytes(100_000))  # Also opens the connection for large writes.
    with start_job(mounts[0], "output", "os.write(descriptor, b'x' * 20_000)") as job, isolate_worker():
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"called\n"
        job.kill()
        job.wait(timeout=60)
        first_byte = (mounts[1] / "output").read_bytes()[:1]
    time.sleep(8)  # Until TCP retransmits.
    later_byte = (mounts[1] / "output").read_bytes()[:1]
    assert later_byte == first_byte


def retry_killed_library_job(cluster, *job_arguments):
    """Returns the final content of the file."""
    command = [*AS_WORKER, sys.executable, "-Buc", LIBRARY_JOB_SCRIPT, cluster.client_config, *job_arguments]
    with (import_hlfs().Client(cluster.client_config) as client,
          subprocess.Popen(command, bufsize=0, cwd=os.path.dirname(__file__), stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE) as job):
        assert job.stdout.readline() == b"opened\n"
        with isolate_worker():
            job.stdin.write(b"\n")
            time.sleep(0.1)
            job.kill()
            job.wait(timeout=60)
            client.write_bytes("/output", RETRY_CONTENT)
        time.sleep(2)
        return client.read_bytes("/output")


def test_truncation_of_a_killed_library_job_does_not_follow_its_retry(private_network, start_cluster):  # noqa: F811
    assert retry_killed_library_job(start_cluster(1)) == RETRY_CONTENT


def test_truncation_in_an_inherited_socket_does_not_follow_the_retry(private_network, start_cluster):  # noqa: F811
    content = retry_killed_library_job(start_cluster(1), "--fork")
    with expect_failure("delayed-request-follows-retry"):
        assert content == RETRY_CONTENT
