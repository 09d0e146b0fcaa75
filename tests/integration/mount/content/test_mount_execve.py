"""In older kernels, execve closes files while it holds a lock that blocks reads of its process's entries in /proc."""
import os
import signal
import subprocess
import sys
import time

import pytest

from local_cluster import wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse

PREFIX = """
import ctypes, mmap, os, signal, sys
libc = ctypes.CDLL(None)
memory = mmap.mmap(-1, 3 * mmap.PAGESIZE)
os.write(os.open(f"{sys.argv[1]}.out", os.O_WRONLY | os.O_CREAT), b"x")  # Its FLUSH needs the server.

def write_until_invalid_address(descriptor, offset):
    memory[:] = b"x" * len(memory)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    assert libc.mprotect(ctypes.c_void_p(address + 2 * mmap.PAGESIZE), mmap.PAGESIZE, 0) == 0
    assert 0 < libc.pwrite(descriptor, ctypes.c_void_p(address), len(memory), ctypes.c_long(offset)) < len(memory)
"""
STATEMENTS = {
    "read_in_append_mode": "file = open(sys.argv[1], 'a+'); file.seek(0); file.read()",
    "short_write": "write_until_invalid_address(os.open(sys.argv[1], os.O_RDWR), 100_000)",
    "short_direct_write": "write_until_invalid_address(os.open(sys.argv[1], os.O_WRONLY), 100_000)",
    "mapped_store": "mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4); mapping[:] = b'STEP'",
}


@pytest.mark.parametrize("scenario", STATEMENTS)
def test_execve_directly_after_a_call_does_not_block_the_mount(start_cluster, scenario):
    def resume_and_poll():
        time.sleep(0.05)
        has_ended = process.poll() is not None
        os.kill(mount_pid, signal.SIGCONT)
        return has_ended

    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "log"
    mount_pid = cluster.get_mount_pid(0)
    # The pause stands for a preemption of the mount, until the process waits for its FLUSH.
    ending = f"os.kill({mount_pid}, signal.SIGSTOP); os.execv('/bin/true', ['true'])"
    program = f"{PREFIX}\n{STATEMENTS[scenario]}\n{ending}"
    for _ in range(10):
        path.write_text("step 1 done\n")
        with subprocess.Popen([sys.executable, "-c", program, path]) as process:
            try:
                wait_until(resume_and_poll, timeout=60)
                assert process.returncode == 0
            finally:
                if process.returncode is None:  # No signal ends its wait for the mount.
                    os.kill(mount_pid, signal.SIGKILL)
