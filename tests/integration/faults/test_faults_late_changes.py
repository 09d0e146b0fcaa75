"""Changes that are in a socket buffer when their killed caller is reaped."""
import concurrent.futures
import contextlib
import ctypes
import os
import subprocess
import sys
import time

from local_cluster import HARNESS_DIRECTORY, import_hlfs, pause_processes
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
    def read_after_exit(job):
        job.wait(timeout=60)
        return (mounts[1] / "output").read_bytes()[:1]

    (mounts[0] / "output").write_bytes(bytes(100_000))  # Also opens the connection for large writes.
    with start_job(mounts[0], "output", "os.write(descriptor, b'x' * 20_000)") as job, \
            concurrent.futures.ThreadPoolExecutor() as executor, isolate_worker():
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"called\n"
        job.kill()
        first_byte = executor.submit(read_after_exit, job)
        time.sleep(8)
    time.sleep(8)  # Until TCP retransmits.
    later_byte = (mounts[1] / "output").read_bytes()[:1]
    assert later_byte == first_byte.result() == b"x"


@contextlib.contextmanager
def start_library_job(cluster, *job_arguments):
    command = [*AS_WORKER, sys.executable, "-Buc", LIBRARY_JOB_SCRIPT, cluster.client_config, *job_arguments]
    with subprocess.Popen(command, bufsize=0, cwd=HARNESS_DIRECTORY, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"opened\n"
        yield job


@contextlib.contextmanager
def keep_descriptors_open(pid):
    """The server then receives a request after the end of `pid` and before any reset, as from a router's queue."""
    with contextlib.ExitStack() as stack:
        process_descriptor = os.pidfd_open(pid)
        stack.callback(os.close, process_descriptor)
        for name in os.listdir(f"/proc/{pid}/fd"):
            if (descriptor := ctypes.CDLL(None).pidfd_getfd(process_descriptor, int(name), 0)) >= 0:
                stack.callback(os.close, descriptor)
        yield


def kill_during_truncation(job):
    job.stdin.write(b"\n")
    time.sleep(0.1)
    job.kill()
    job.wait(timeout=60)


def kill_and_retry(job, client):
    """Returns the final content of the file."""
    with isolate_worker():
        kill_during_truncation(job)
        client.write_bytes("/output", RETRY_CONTENT)
    time.sleep(2)
    return client.read_bytes("/output")


def retry_killed_library_job(cluster, *job_arguments):
    with import_hlfs().Client(cluster.client_config) as client, start_library_job(cluster, *job_arguments) as job:
        return kill_and_retry(job, client)


def test_truncation_of_a_killed_library_job_does_not_follow_its_retry(private_network, start_cluster):  # noqa: F811
    assert retry_killed_library_job(start_cluster(1)) == RETRY_CONTENT


def test_truncation_in_an_inherited_socket_does_not_follow_the_retry(private_network, start_cluster):  # noqa: F811
    assert retry_killed_library_job(start_cluster(1), "--fork") == RETRY_CONTENT


def test_server_drops_the_unread_truncation_of_a_killed_job(private_network, start_cluster):  # noqa: F811
    cluster = start_cluster(1)
    with import_hlfs().Client(cluster.client_config) as client, start_library_job(cluster) as job:
        client.write_bytes("/output", RETRY_CONTENT)
        with pause_processes(cluster.get_server_pid(0)):
            kill_during_truncation(job)
        time.sleep(2)
        assert client.read_bytes("/output") == RETRY_CONTENT


def test_truncation_that_the_network_delays_does_not_follow_the_retry(private_network, start_cluster):  # noqa: F811
    cluster = start_cluster(1)
    with (import_hlfs().Client(cluster.client_config) as client, start_library_job(cluster) as job,
          keep_descriptors_open(job.pid)):
        assert kill_and_retry(job, client) == RETRY_CONTENT
