"""The mapped writes of a job that ends in a partition must not follow its retry on another mount."""
import contextlib
import os
import re
import time

from known_issues import expect_failure
from mount_support import requires_fuse
from test_faults_exiting_jobs import list_ended_jobs, run_statements, start_jobs
from test_faults_killed_jobs import OUTAGE_SECONDS, isolate_worker, mounts, private_network  # noqa: F401

pytestmark = requires_fuse

# Python's mmap module would keep a duplicate of the descriptor.
STORE_AFTER_CLOSE = """
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
os.close(descriptor)
with open(name, "r+b") as file:
    address = libc.mmap(None, 4096, 3, 1, file.fileno(), ctypes.c_long(0))
ctypes.memmove(address, b"result", 6)
input("called\\n")
os._exit(0)
"""
# Older kernels write back a copy of the page, and the exit does not wait for the reply.
EXIT_AWAITS_WRITEBACK = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 16)


def test_job_without_a_descriptor_ends_after_its_mapped_writes_are_stored(mounts):  # noqa: F811
    with contextlib.ExitStack() as stack:
        jobs = start_jobs(stack, mounts[0], {"kill": STORE_AFTER_CLOSE, "exit": STORE_AFTER_CLOSE})
        run_statements(jobs)
        with isolate_worker():
            jobs["kill"].kill()
            jobs["exit"].stdin.write(b"\n")
            time.sleep(OUTAGE_SECONDS)
            ended_names = list_ended_jobs(jobs)
        with contextlib.nullcontext() if EXIT_AWAITS_WRITEBACK else expect_failure("mapped-writes-visible-late",
                                                                                   is_intermittent=True):
            assert ended_names == []
        for name, job in jobs.items():
            job.wait(timeout=60)
            assert (mounts[1] / name).read_bytes() == b"result", name
