"""On a user's mount, a process changes the names of a file that others read while another mount resizes it."""
import ctypes
import os
import random
import time

import pytest

from known_issues import expect_failure
from mount_support import AT_FDCWD, LIBC, requires_fuse
from test_mount_concurrent_content import PAGE_SIZE, repeat_call, run_processes
from test_mount_isolation import NOBODY, has_fusectl, user_cluster, user_directory  # noqa: F401
from test_mount_truncated_reads import PR_SET_DUMPABLE

pytestmark = requires_fuse

AT_SYMLINK_FOLLOW = 0x400
DEADLOCK_TIMEOUT_SECONDS = 2


def rewrite_file(descriptor):
    os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, b"x" * PAGE_SIZE * random.randrange(1, 5), 0)
    os.fsync(descriptor)


def check_content(descriptor):
    assert 0 not in os.pread(descriptor, 20_000, 0)


def check_latency(descriptor):
    start_time = time.monotonic()
    check_content(descriptor)
    assert time.monotonic() - start_time < DEADLOCK_TIMEOUT_SECONDS


def rename_file(path, _):
    path.rename(path.with_name("renamed")).rename(path)


def link_unlinked_file(path, descriptor):
    """Fails with ENOENT, after a GETATTR under the lock of the directory."""
    assert LIBC.linkat(AT_FDCWD, b"/proc/self/fd/%d" % descriptor, AT_FDCWD, bytes(path), AT_SYMLINK_FOLLOW) == -1


def read_beside_name_changes(cluster, change_name, is_traceable):
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(is_traceable))
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    reader, writer = os.open(path, os.O_RDONLY | os.O_CREAT), os.open(remote_path, os.O_WRONLY)
    if change_name is link_unlinked_file:
        remote_path.unlink()
    run_processes([repeat_call, rewrite_file, writer], [repeat_call, change_name, path, reader],
                  *[[repeat_call, check_latency, reader]] * 2)


@pytest.mark.exclusive_processors
def test_rename_does_not_block_reads(user_cluster):  # noqa: F811
    run_processes([read_beside_name_changes, user_cluster, rename_file, True])


@pytest.mark.exclusive_processors
def test_link_does_not_block_untraceable_reads(user_cluster):  # noqa: F811
    with expect_failure("user-mount-reads-wait-for-directory-lock", is_intermittent=True):
        run_processes([read_beside_name_changes, user_cluster, link_unlinked_file, False])


def append_record(descriptor):
    os.write(descriptor, b"x" * 100)
    os.fsync(descriptor)


def check_tail_latency(descriptor):
    start_time = time.monotonic()
    os.pread(descriptor, 60_000, max(0, os.fstat(descriptor).st_size - 200))
    assert time.monotonic() - start_time < DEADLOCK_TIMEOUT_SECONDS


def read_growing_file_beside_renames(cluster):
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(1))
    path, remote_path = (cluster.get_mount(index) / "file" for index in range(2))
    reader, writer = os.open(path, os.O_RDWR | os.O_CREAT), os.open(remote_path, os.O_WRONLY | os.O_APPEND)
    run_processes([repeat_call, append_record, writer], [repeat_call, rename_file, path, reader],
                  [repeat_call, check_tail_latency, reader])


@pytest.mark.exclusive_processors
def test_rename_does_not_block_reads_of_a_growing_file(user_cluster):  # noqa: F811
    with expect_failure("user-mount-rename-of-growing-file-stalls", is_intermittent=True):
        run_processes([read_growing_file_beside_renames, user_cluster])


def open_renamed_files(cluster, keeps_former_name):
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_long(1))
    local, remote = (cluster.get_mount(index) for index in range(2))
    durations = []
    for index in range(3):
        former_name, name = f"{index}.tmp", f"{index}.log"
        with open(local / former_name, "w"):
            (remote / former_name).chmod(0o664)
            (remote / former_name).rename(remote / name)
            if keeps_former_name:
                assert not (local / former_name).exists()  # Drops the kernel's entry.
                os.link(remote / name, remote / former_name)
            start_time = time.monotonic()
            with open(local / name, "a") as file:
                durations.append(time.monotonic() - start_time)
                assert os.fstat(file.fileno()).st_mode & 0o777 == 0o664
    assert min(durations) < DEADLOCK_TIMEOUT_SECONDS


@pytest.mark.exclusive_processors
def test_open_with_o_creat_does_not_stall_after_a_remote_chmod_and_rename(user_cluster):  # noqa: F811
    run_processes([open_renamed_files, user_cluster, False])


@pytest.mark.exclusive_processors
def test_open_with_o_creat_does_not_stall_for_an_uncached_hard_link(user_cluster):  # noqa: F811
    with expect_failure("user-mount-refresh-waits-for-directory-lock", is_intermittent=True):
        run_processes([open_renamed_files, user_cluster, True])
