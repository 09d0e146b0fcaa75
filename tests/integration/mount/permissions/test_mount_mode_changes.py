"""Modes and owners apply as on a local file system, also to a descriptor that predates their change."""
import contextlib
import errno
import os
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from mount_support import LIBC, expect_errno
from test_mount_permissions import OTHER, OWNER, PROJECT_GROUP, create_file, get_mode, switch_user
from test_mount_permissions import enter_directory  # noqa: F401
from test_mount_races import start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="switching users requires root")

IN_CREATE = 0x100


def test_watch_requires_read_permission():
    os.mkdir("private", 0o711)
    with switch_user(OTHER), open(LIBC.inotify_init1(os.O_CLOEXEC), "rb") as events:
        assert LIBC.inotify_add_watch(events.fileno(), b".", IN_CREATE) > 0
        assert LIBC.inotify_add_watch(events.fileno(), b"private", IN_CREATE) == -1


@pytest.mark.parametrize("path", ["private/.", "private/../file"])
def test_dot_and_parent_require_search_permission(path):
    os.mkdir("private", 0o700)
    create_file("file", 0o644)
    with switch_user(OTHER):
        expect_errno(errno.EACCES, os.stat, path)


def test_fifo_is_not_reopened_after_its_permission_was_revoked(directories):
    os.mkfifo("fifo")
    os.chmod("fifo", 0o666)
    with open("fifo", "r+b", buffering=0) as fifo:
        (directories[1] / "fifo").chmod(0o600)
        with switch_user(OTHER):
            expect_errno(errno.EACCES, os.open, f"/proc/self/fd/{fifo.fileno()}", os.O_RDWR)


def test_path_descriptor_is_reopened_by_the_current_mode(directories):
    create_file("file", 0o644)
    descriptor = os.open("file", os.O_PATH)
    for mode in (0o600, 0o644):
        os.truncate(directories[1] / "file", mode)
        os.chmod(directories[1] / "file", mode)
        with switch_user(OTHER):
            assert os.access(f"/proc/self/fd/{descriptor}", os.R_OK) == (mode == 0o644)
    os.close(descriptor)


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_current_mode_applies_while_other_processes_poll_the_file(directories, create):
    create("file")
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            stack.enter_context(start_process(sys.executable, "-c", "import os\nwhile True: os.stat('file')"))
        for index, mode in enumerate([0o700, 0o755] * 150):
            if create is os.mknod:
                os.truncate(directories[1] / "file", index)
            os.chmod(directories[1] / "file", mode)
            with switch_user(OTHER):
                assert os.access("file", os.R_OK) == (mode == 0o755)


def test_former_owner_cannot_change_the_mode_through_a_descriptor(directories):
    create_file("file", 0o644)
    with open("file", "rb") as file:
        os.chown(directories[1] / "file", 0, 0)
        with switch_user(OWNER):
            expect_errno(errno.EPERM, os.fchmod, file.fileno(), 0o4777)
    assert get_mode("file") == 0o644


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_new_owner_changes_the_mode_through_an_older_descriptor(directories, create):
    create("file")
    start_time = time.monotonic()
    descriptor = os.open("file", os.O_RDONLY)
    try:
        os.chown(directories[1] / "file", OTHER, OTHER)
        # A chown waits this long for a mount that does not answer.
        may_be_late = time.monotonic() - start_time >= 0.25
        late_mount = expect_failure("new-owner-refused-on-descriptor", errno.EPERM, is_intermittent=True)
        with late_mount if may_be_late else contextlib.nullcontext(), switch_user(OTHER):
            os.fchmod(descriptor, 0o600)
    finally:
        os.close(descriptor)
    assert get_mode("file") == 0o600


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
def test_new_owner_changes_the_mode_through_the_descriptor_of_a_create(directories, access_mode, is_written):
    for name in map(str, range(20)):
        start_time = time.monotonic()
        with open(os.open(name, os.O_CREAT | access_mode), "rb", 0) as file:
            with open(directories[1] / name, "wb", 0) as remote_file:
                remote_file.write(b"x" * is_written)
                os.fchown(remote_file.fileno(), OTHER, OTHER)
            may_be_late = time.monotonic() - start_time >= 0.25
            late_mount = expect_failure("new-owner-refused-on-descriptor", errno.EPERM, is_intermittent=True)
            with late_mount if may_be_late else contextlib.nullcontext(), switch_user(OTHER):
                os.fchmod(file.fileno(), 0o600)


def test_new_owner_changes_the_mode_on_a_mount_that_was_paused(mounted_cluster, directories):
    create_file("file", 0o644)
    with open("file", "rb") as file:
        with pause_processes(mounted_cluster.get_mount_pid(0)):
            os.chown(directories[1] / "file", OTHER, OTHER)
        with expect_failure("new-owner-refused-on-descriptor", errno.EPERM, is_intermittent=True), switch_user(OTHER):
            os.fchmod(file.fileno(), 0o600)
    assert get_mode("file") == 0o600


def test_new_owner_changes_the_group_through_an_older_descriptor(directories):
    create_file("file", 0o644)
    with open("file", "rb") as file:
        os.truncate(directories[1] / "file", 100)
        os.chown(directories[1] / "file", OTHER, OTHER)
        with switch_user(OTHER, [PROJECT_GROUP]):
            os.fchown(file.fileno(), -1, PROJECT_GROUP)
    assert os.stat("file").st_gid == PROJECT_GROUP


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_kernel_learns_the_new_owner_of_an_idle_descriptor(directories, create):
    def try_mode_change():
        with switch_user(OTHER):
            return LIBC.fchmod(descriptor, 0o750) == 0

    create("file")
    descriptor = os.open("file", os.O_RDONLY)
    try:
        os.chown(directories[1] / "file", OTHER, OTHER)
        wait_until(try_mode_change, timeout=40)
    finally:
        os.close(descriptor)
    assert get_mode("file") == 0o750


@pytest.mark.parametrize("old_mode, new_mode, expected_mode", [(0o2777, 0o600, 0o600), (0o666, 0o6755, 0o755)])
@pytest.mark.parametrize("open_mode, change_file", [
    ("wb", lambda file: file.write(b"x")), ("r+b", lambda file: file.write(b"x")),
    ("ab", lambda file: file.write(b"x")),
    ("r+b", lambda file: file.truncate(1)), ("r+b", lambda file: os.posix_fallocate(file.fileno(), 0, 100)),
], ids=["write", "overwrite", "append", "truncate", "allocate"])
def test_change_clears_the_privileges_of_the_current_mode(directories, open_mode, change_file, old_mode, new_mode,
                                                          expected_mode):
    create_file("file", old_mode)
    with open("file", open_mode, buffering=0) as file:
        (directories[1] / "file").chmod(new_mode)
        with switch_user(OTHER):
            change_file(file)
    assert get_mode("file") == expected_mode


def test_privileges_outlast_a_write_by_root_and_a_write_before_their_chmod():
    with open("file", "wb", buffering=0) as file:
        os.chown("file", OWNER, OWNER)
        with switch_user(OWNER):
            file.write(b"x")
            os.fchmod(file.fileno(), 0o6755)
        file.write(b"x")
    assert get_mode("file") == 0o6755


def test_chown_without_ids_clears_privileges_only_for_the_owner():
    create_file("file", 0o4755)
    with switch_user(OTHER):
        expect_errno(errno.EPERM, os.chown, "file", -1, -1)
    assert get_mode("file") == 0o4755
    with switch_user(OWNER):
        os.chown("file", -1, -1)
    assert get_mode("file") == 0o755


@pytest.mark.parametrize("change_file", [
    lambda: os.chmod("file", 0o644), lambda: os.chown("file", OWNER, PROJECT_GROUP), lambda: os.chown("file", -1, -1)])
def test_change_to_the_same_values_advances_the_change_time(change_file):
    create_file("file", 0o644)
    change_times = [os.stat("file").st_ctime_ns]
    for _ in range(20):
        change_file()
        change_times.append(os.stat("file").st_ctime_ns)
    assert change_times == sorted(set(change_times))
