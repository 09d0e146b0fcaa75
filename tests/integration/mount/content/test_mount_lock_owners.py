"""Which descriptors and processes a lock belongs to."""
import fcntl
import os
import signal
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from mount_support import MIB
from test_mount_locks import try_lock

WORKER_SCRIPT = """
import fcntl, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
fcntl.lockf(0, fcntl.LOCK_EX)
print(flush=True)
signal.sigwait([signal.SIGUSR1])
os.write(0, b"output")
print(flush=True)
signal.pause()
"""


@pytest.mark.native_only
def test_late_release_keeps_the_flock_of_the_next_descriptor(directories):
    """Unanswered readahead delays the RELEASE of a descriptor beyond its close."""
    (directories[0] / "file").write_bytes(os.urandom(64 * MIB))
    with open(directories[1] / "file", "rb") as contender:
        for index in range(600):
            with open(directories[0] / "file", "rb", buffering=0) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                assert not try_lock(fcntl.flock, contender)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                file.seek(index % 60 * MIB)
                for _ in range(1 + index % 11):
                    file.read(32768)


def test_lock_of_a_read_only_descriptor_covers_the_writes_to_a_linked_file(directories):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(bytes(MIB))
    os.link(paths[0], directories[0] / "link")
    with open(paths[0], "r+b") as first, open(paths[1], "r+b") as second:
        for index in [0, 1] * 20:
            descriptor = (first, second)[index].fileno()
            with open(paths[index], "rb") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                os.pwrite(descriptor, bytes([os.pread(descriptor, 1, 0)[0] + 1]), 0)
    assert paths[0].read_bytes()[0] == 40


def test_record_lock_ends_with_a_worker_that_is_killed_during_an_outage(mounted_cluster, directories):
    with open(directories[0] / "file", "wb") as file, open(directories[1] / "file", "wb") as contender:
        with subprocess.Popen([sys.executable, "-c", WORKER_SCRIPT], stdin=file, stdout=subprocess.PIPE) as worker:
            assert worker.stdout.readline() == b"\n"
            with pause_processes(*map(mounted_cluster.get_server_pid, range(4))):
                worker.send_signal(signal.SIGUSR1)
                assert worker.stdout.readline() == b"\n"
                worker.kill()
                time.sleep(8)
            worker.wait(timeout=60)
        wait_until(lambda: try_lock(fcntl.lockf, contender))
        assert os.fstat(contender.fileno()).st_size > 0
        os.fsync(file)


def test_flock_of_a_directory_excludes_other_mounts(directories):
    descriptors = [os.open(directory, os.O_RDONLY) for directory in directories]
    results = [try_lock(fcntl.flock, descriptor) for descriptor in descriptors]
    for descriptor in descriptors:
        os.close(descriptor)
    assert results[0]
    with expect_failure("directory-lock-is-local"):
        assert not results[1]
