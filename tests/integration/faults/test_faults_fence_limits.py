"""Writes at the limits of the fence, and of the wait of an unlock."""
import contextlib
import fcntl
import os
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes
from mount_support import requires_fuse
from test_library_process import get_environment

pytestmark = [requires_fuse, pytest.mark.native_only]

WRITER_SCRIPT = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
input("opened\\n")
os.pwrite(descriptor, b"old", 0)
input("written\\n")
"""

LIBRARY_WRITER_SCRIPT = """
import hlfs
file = hlfs.file.QueuedFile(hlfs.Client().open("/record", "wb").detach())
file.write(b"1")
file.flush()
input("flushed\\n")
file.write(b"3")
input("written\\n")
file.close()
"""

OVERWRITER_SCRIPT = 'import hlfs; hlfs.Client().write_bytes("/record", b"22")'


@contextlib.contextmanager
def open_on_both_mounts(cluster, name, access_mode=os.O_WRONLY):
    """Ignores the errors of the closes."""
    descriptors = [os.open(cluster.get_mount(index) / name, os.O_CREAT | access_mode) for index in range(2)]
    try:
        yield descriptors
    finally:
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                os.close(descriptor)


def change_ofd_lock(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0))


@pytest.mark.parametrize("lock_types", [(fcntl.F_UNLCK, fcntl.F_WRLCK), (fcntl.F_RDLCK, fcntl.F_RDLCK)],
                         ids=["unlock", "conversion"])
def test_ofd_unlock_follows_the_write_of_a_child(start_cluster, lock_types):
    cluster = start_cluster(1, 2)
    path = cluster.get_mount(1) / "state"
    path.write_bytes(b"...")
    with open_on_both_mounts(cluster, "lock", os.O_RDWR) as locks, open(path, "r+b", buffering=0) as state, \
            subprocess.Popen([sys.executable, "-uc", WRITER_SCRIPT, cluster.get_mount(0) / "state"], bufsize=0,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=locks[:1]) as child:
        assert child.stdout.readline() == b"opened\n"
        change_ofd_lock(locks[0], fcntl.F_WRLCK)
        child.stdin.write(b"\n")
        assert child.stdout.readline() == b"written\n"
        change_ofd_lock(locks[0], lock_types[0])
        change_ofd_lock(locks[1], lock_types[1])
        state.write(b"new")
        os.fsync(state.fileno())
        child.communicate(b"\n")
    assert path.read_bytes() == b"new"


def test_write_after_an_outage_succeeds_beside_a_disjoint_writer(start_cluster):
    cluster = start_cluster(1, 2)
    with open_on_both_mounts(cluster, "result") as (first, second), ThreadPoolExecutor(1) as executor:
        os.write(first, b"header\n")
        os.close(os.dup(first))
        os.fsync(first)
        os.pwrite(second, b"other part", 1 << 20)
        os.fsync(second)
        with pause_processes(cluster.get_server_pid(0)):
            write = executor.submit(os.write, first, b"record\n")
            time.sleep(12)
        write.result()
        os.fsync(first)
        assert (cluster.get_mount(1) / "result").read_bytes()[:14] == b"header\nrecord\n"


def test_write_after_a_pause_with_stopped_clocks_is_stored(pause_machine, start_cluster):
    cluster = start_cluster(1, 2)
    with open_on_both_mounts(cluster, "record") as (paused, other):
        os.pwrite(paused, b"1", 0)
        os.fsync(paused)
        with pause_machine(cluster.get_mount_pid(0)):
            time.sleep(11)
            os.pwrite(other, b"2", 0)
            os.fsync(other)
            time.sleep(1)
        os.pwrite(paused, b"3", 0)
        os.fsync(paused)
        assert (cluster.get_mount(1) / "record").read_bytes() == b"3"


def test_library_write_after_stopped_clocks_survives_a_failed_probe(pause_machine, start_cluster):
    cluster = start_cluster(1)
    environment = os.environ | get_environment(cluster)
    with subprocess.Popen([sys.executable, "-Buc", LIBRARY_WRITER_SCRIPT], bufsize=0, env=environment,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer, contextlib.ExitStack() as outage:
        assert writer.stdout.readline() == b"flushed\n"
        with pause_machine(writer.pid):
            time.sleep(11)
            subprocess.run([sys.executable, "-Bc", OVERWRITER_SCRIPT], env=environment, check=True)
            outage.enter_context(pause_processes(cluster.get_server_pid(0)))
        writer.stdin.write(b"\n")
        assert writer.stdout.readline() == b"written\n"
        outage.close()
        writer.communicate(b"\n")
    with expect_failure("failed-probe-refuses-library-write"):
        assert writer.returncode == 0


def test_holder_of_an_expired_lock_overwrites_no_other_file(start_cluster):
    cluster = start_cluster(1, 2)
    paths = [cluster.get_mount(index) / "state" for index in range(2)]
    with open_on_both_mounts(cluster, "lock") as locks:
        fcntl.flock(locks[0], fcntl.LOCK_EX)
        with pause_processes(cluster.get_mount_pid(0)):
            fcntl.flock(locks[1], fcntl.LOCK_EX)
            paths[1].write_text("current holder")
        with contextlib.suppress(OSError):
            paths[0].write_text("former holder")
        with expect_failure("expired-lock-holder-writes-other-files"):
            assert paths[1].read_text() == "current holder"
