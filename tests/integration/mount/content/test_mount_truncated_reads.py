"""Reads of a file that another mount truncates."""
import ctypes
import errno
import mmap
import os
import random
import subprocess
import sys
import time

import pytest

from known_issues import expect_failure
from mount_support import LIBC, requires_fuse
from test_installation import run_command
from test_mount_concurrent_content import PAGE_SIZE, iterate_until_deadline, repeat_call, run_processes
from test_mount_isolation import NOBODY, has_fusectl, user_cluster, user_directory  # noqa: F401
from test_mount_name_limits import hide_mount_point

pytestmark = requires_fuse

PR_SET_DUMPABLE = 4
# mmap.mmap would keep a duplicate of the descriptor.
MAPPING_READER_SCRIPT = """
import ctypes, mmap, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(sys.argv[1], "rb") as file:
    address = libc.mmap(None, 4 * mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
input("mapped\\n")
print(ctypes.string_at(address + mmap.PAGESIZE, 1).decode())
"""


def rewrite_file(descriptor):
    os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, b"x" * PAGE_SIZE * random.randrange(5, 75), 0)
    os.fsync(descriptor)


def read_unlinked_file_on_user_mount(cluster, is_traceable, is_detached=False):
    """Such a mount can open the file neither by its handle nor by its path."""
    def read_records(descriptor):
        for _ in iterate_until_deadline():
            try:
                assert 0 not in os.pread(descriptor, 30_000, random.randrange(300_000))
            except OSError as error:
                assert is_detached and error.errno == errno.ESTALE

    def run_as_owner():
        os.setgid(NOBODY)
        os.setuid(NOBODY)
        LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(is_traceable))
        reader, writer = (os.open(cluster.get_mount(index) / "file", flags | os.O_CREAT)
                          for index, flags in enumerate([os.O_RDONLY, os.O_WRONLY]))
        os.unlink(cluster.get_mount(1) / "file")
        if is_detached:
            run_command("fusermount3", "-uz", cluster.get_mount(0))
        run_processes([repeat_call, rewrite_file, writer],
                      *[[read_records, reader], [repeat_call, os.fstat, reader]] * 2)

    run_processes([run_as_owner])


def test_reader_of_an_unlinked_file_on_a_user_mount_sees_no_zeros(user_cluster):  # noqa: F811
    read_unlinked_file_on_user_mount(user_cluster, is_traceable=True)


def test_untraceable_reader_of_an_unlinked_file_sees_no_zeros(user_cluster):  # noqa: F811
    read_unlinked_file_on_user_mount(user_cluster, is_traceable=False)


def test_untraceable_reader_on_a_detached_mount_sees_no_zeros(user_cluster):  # noqa: F811
    read_unlinked_file_on_user_mount(user_cluster, is_traceable=False, is_detached=True)


def test_read_beside_an_extending_write_and_a_remote_truncation_succeeds(directories):
    def read_page():
        os.posix_fadvise(local.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        # Unlike os.pread, this does not repeat the call after EINTR.
        assert LIBC.pread(local.fileno(), ctypes.create_string_buffer(1), 1, ctypes.c_long(0)) >= 0, ctypes.get_errno()

    def extend_file():
        for offset in range(100, PAGE_SIZE, 100):
            os.pwrite(local.fileno(), b"x", offset)

    with open(directories[0] / "file", "w+b") as local, open(directories[1] / "file", "r+b") as remote:
        with expect_failure("read-interrupted-by-truncation", is_intermittent=True):
            run_processes([repeat_call, os.ftruncate, remote.fileno(), 1], [repeat_call, extend_file],
                          *[[repeat_call, read_page]] * 2)


@pytest.mark.native_only
def test_truncations_of_two_mounts_stall_no_call(directories):
    def measure_calls(directory, call):
        descriptor = os.open(directory / "file", os.O_RDWR | os.O_CREAT)
        while (start_time := time.monotonic()) < deadline and not has_stalled[0]:
            call(descriptor, random.randrange(1, 30_000))
            if time.monotonic() - start_time >= 1:
                has_stalled[0] = True
            time.sleep(random.random() / 500)

    def append_record(descriptor, length):
        os.pwritev(descriptor, [b"x" * (length // 3)], 0, os.RWF_APPEND | os.RWF_SYNC)

    def read_range(descriptor, offset):
        os.pread(descriptor, 20_000, offset)

    deadline, has_stalled = time.monotonic() + 10, mmap.mmap(-1, 1)
    run_processes([measure_calls, directories[1], os.ftruncate],
                  *([measure_calls, directories[0], call] for call in [os.ftruncate, append_record] + [read_range] * 2))
    with expect_failure("truncation-stalls-resize", is_intermittent=True):
        assert not has_stalled[0]


@pytest.mark.exclusive_processors
def test_seek_to_the_end_does_not_stall_after_a_local_truncation(directories):
    path, durations = directories[0] / "job.log", []
    for _ in range(3):
        path.write_bytes(b"x" * 10_000)
        with open(path, "rb", buffering=0) as reader:
            subprocess.run(["sh", "-c", ': > "$0"', path], check=True)
            time.sleep(0.5)
            start_time = time.monotonic()
            assert reader.seek(0, os.SEEK_END) == 0
            durations.append(time.monotonic() - start_time)
    assert min(durations) < 1


@pytest.mark.native_only
def test_mapping_of_a_truncated_file_is_readable_below_a_hidden_mount_point(start_cluster):
    cluster = start_cluster(1, 2)
    (cluster.get_mount(1) / "file").write_bytes(b"x" * 4 * PAGE_SIZE)
    with subprocess.Popen([sys.executable, "-uc", MAPPING_READER_SCRIPT, cluster.get_mount(0) / "file"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline() == b"mapped\n"
        with hide_mount_point(cluster.get_mount(0)):
            os.truncate(cluster.get_mount(1) / "file", PAGE_SIZE + 1)
            output = reader.communicate(b"\n")[0]
    with expect_failure("hidden-mount-refuses-truncated-page", is_intermittent=True):
        assert (reader.returncode, output) == (0, b"x\n")
