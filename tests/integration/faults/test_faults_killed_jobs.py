"""A job is killed and reaped, and its retry runs on another mount. No call of the job may take effect afterwards."""
import concurrent.futures
import contextlib
import os
import subprocess
import sys
import time

import pytest

from local_cluster import HLFS_BINARY, wait_until
from mount_support import requires_fuse
from test_faults_network import drop_packets, private_network  # noqa: F401

pytestmark = requires_fuse

WORKER_USER_ID = 61200  # Lets a rule select the packets of the worker's mount.
OUTAGE_SECONDS = 8  # Longer than a killed process without buffered writes needs to end.
RETRY_CONTENT = b"complete result of the retry\n"
JOB_SCRIPT = """
import os, signal, sys
name = sys.argv[1]
descriptor = os.open(name, os.O_WRONLY)
input("opened\\n")
exec(sys.argv[2])
print("called")
signal.pause()
"""


@contextlib.contextmanager
def start_job(directory, name, statement):
    with subprocess.Popen([sys.executable, "-uc", JOB_SCRIPT, directory / name, statement], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        try:
            assert job.stdout.readline() == b"opened\n"
            yield job
        finally:
            job.kill()


@pytest.fixture
def mounts(private_network, start_cluster, tmp_path):  # noqa: F811
    """The worker's mount and that of the retry."""
    cluster = start_cluster(1, 1)
    capabilities = "+dac_override,+sys_admin,+sys_ptrace"
    with subprocess.Popen(["setpriv", f"--euid={WORKER_USER_ID}", f"--inh-caps={capabilities}",
                           f"--ambient-caps={capabilities}", HLFS_BINARY, "mount", "--foreground", "--config",
                           cluster.client_config, tmp_path]) as mount:
        try:
            wait_until(lambda: os.path.ismount(tmp_path))
            yield tmp_path, cluster.get_mount(0)
        finally:
            mount.terminate()


def isolate_worker():
    return drop_packets(["uidrange", f"{WORKER_USER_ID}-{WORKER_USER_ID}"])


def retry_after_exit(job, path):
    """Rewrites `path` as soon as a signal has ended `job`. Returns the content that `job` has left."""
    assert job.wait(timeout=60) < 0
    content = path.read_bytes()
    path.write_bytes(RETRY_CONTENT)
    return content


def test_buffered_writes_of_a_killed_job_precede_its_retry(mounts):
    for name in map(str, range(5)):
        (mounts[1] / name).touch()
        with start_job(mounts[0], name, "for _ in range(96): os.write(descriptor, b'x' * 2**20)") as job:
            job.stdin.write(b"\n")
            assert job.stdout.readline() == b"called\n"
        (mounts[1] / name).write_bytes(RETRY_CONTENT)
        assert (mounts[0] / name).stat().st_size == len(RETRY_CONTENT)


def test_calls_of_a_job_that_is_killed_in_a_partition_do_not_follow_its_retry(mounts):
    statements = {"write": "os.write(descriptor, b'partial')", "blocks": "os.write(descriptor, b'x' * 9_000_000)",
                  "truncate": "os.ftruncate(descriptor, 0)"}
    with contextlib.ExitStack() as stack:
        for name in statements:
            (mounts[0] / name).write_bytes(bytes(100_000))  # Also opens the connection for large writes.
        jobs = [stack.enter_context(start_job(mounts[0], *item)) for item in statements.items()]
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(jobs)))
        with isolate_worker():
            for job in jobs:
                job.stdin.write(b"\n")
            time.sleep(0.3)
            for job in jobs:
                job.kill()
            retries = {name: executor.submit(retry_after_exit, job, mounts[1] / name)
                       for name, job in zip(statements, jobs)}
            retries["truncate"].result()
            time.sleep(OUTAGE_SECONDS)
        assert retries["write"].result() == b"partial".ljust(100_000, b"\0")
        retries["blocks"].result()
    for name in statements:
        assert (mounts[0] / name).read_bytes()[:100] == RETRY_CONTENT, name


def test_killed_job_does_not_discard_the_writes_of_a_running_process(mounts):
    (mounts[1] / "log").touch()
    with start_job(mounts[0], "log", "pass") as job, \
            start_job(mounts[0], "log", "os.write(descriptor, b'kept')") as writer:
        with isolate_worker():
            writer.stdin.write(b"\n")
            assert writer.stdout.readline() == b"called\n"
            job.kill()
            job.wait(timeout=60)
        assert (mounts[0] / "log").read_bytes() == b"kept"
