"""Mounts by a user other than root, and callers in other PID namespaces."""
import contextlib
import ctypes
import errno
import os
import pathlib
import shutil
import stat
import subprocess
import sys
import tempfile

import pytest

import test_mount_coherence as coherence
import test_mount_moved_directories as moved_directories
from fault_support import skip_unless_command_succeeds
from local_cluster import HLFS_BINARY, LocalCluster, kill_process, pause_processes, wait_until
from mount_support import MIB, expect_errno, open_with_openat2, requires_fuse
from test_mount_permissions import OTHER, PROJECT_GROUP, create_file, switch_user

pytestmark = requires_fuse

CLONE_NEWNS = 0x20000
NOBODY = 65534  # fusermount3 requires a user with a name.
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
# Unlocking invalidates the page that the read has locked.
READ_AND_UNLOCK = """
import fcntl, os, sys, threading
reader, writer = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[1], os.O_RDWR)
input("opened\\n")
threading.Thread(target=os.read, args=(reader, 1)).start()
input()
fcntl.flock(writer, fcntl.LOCK_UN)
"""


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, timeout=120, **options).stdout


@pytest.fixture(autouse=True)
def require_namespaces():
    skip_unless_command_succeeds("unshare", "--mount", "--pid", "--fork", "true")


@pytest.fixture
def has_fusectl():
    return True


@pytest.fixture
def user_directory(has_fusectl):
    """A directory of NOBODY, in a private mount namespace with /dev/fuse and fusectl as under systemd."""
    libc = ctypes.CDLL(None)
    with tempfile.TemporaryDirectory() as path, open("/proc/thread-self/ns/mnt") as namespace, contextlib.chdir("/"):
        assert libc.unshare(CLONE_NEWNS) == 0
        try:
            run_command("mount", "--make-rprivate", "/")
            run_command("mount", "-t", "tmpfs", "-o", f"uid={NOBODY}", "tmpfs", path)
            os.mknod(f"{path}/fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev)
            os.chmod(f"{path}/fuse", 0o666)
            run_command("mount", "--bind", f"{path}/fuse", "/dev/fuse")
            if not has_fusectl:
                run_command("mount", "-t", "tmpfs", "tmpfs", "/sys/fs/fuse/connections")
            elif not os.path.ismount("/sys/fs/fuse/connections"):
                run_command("mount", "-t", "fusectl", "fusectl", "/sys/fs/fuse/connections")
            run_command("mount", "--bind", path, "/mnt")  # The ancestors of `path` may belong to root.
            yield pathlib.Path("/mnt")
        finally:
            assert libc.setns(namespace.fileno(), CLONE_NEWNS) == 0


@pytest.fixture
def user_cluster(user_directory):
    binary = shutil.copy(HLFS_BINARY, user_directory)
    cluster = LocalCluster(user_directory / "cluster")
    try:
        run_command(*AS_NOBODY, binary, "cluster", "start", cluster.directory, "--servers", 1, "--mounts", 2)
        yield cluster
    finally:
        run_command(*AS_NOBODY, binary, "cluster", "stop", cluster.directory)
    assert str(cluster.directory) not in pathlib.Path("/proc/thread-self/mounts").read_text()


def test_user_owns_the_mounts_of_a_local_cluster(user_cluster):
    first, second = user_cluster.get_mount(0), user_cluster.get_mount(1)
    run_command(*AS_NOBODY, "sh", "-c", 'cd "$0" && mkdir run && echo result >run/tmp && mv run/tmp run/file', first)
    assert run_command(*AS_NOBODY, "cat", second / "run/file") == b"result\n"
    expect_errno(errno.EACCES, os.listdir, first)
    run_command(*AS_NOBODY, "fusermount3", "-u", first)


def has_uninterruptible_thread(pid):
    return any("State:\tD" in path.read_text() for path in pathlib.Path(f"/proc/{pid}/task").glob("*/status"))


@pytest.mark.parametrize("has_fusectl", [True, False])
def test_killed_mount_of_a_user_exits_during_an_invalidation(user_cluster):
    path = user_cluster.get_mount(0) / "file"
    run_command(*AS_NOBODY, "dd", "if=/dev/urandom", f"of={user_cluster.get_mount(1)}/file", f"bs={MIB}", "count=1")
    process = subprocess.Popen([*AS_NOBODY, sys.executable, "-uc", READ_AND_UNLOCK, path], stdin=subprocess.PIPE,
                               stdout=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"opened\n"
    with pause_processes(user_cluster.get_server_pid(0)):
        process.stdin.write(b"read\n")
        wait_until(lambda: has_uninterruptible_thread(process.pid))
        process.stdin.write(b"unlock\n")
        wait_until(lambda: has_uninterruptible_thread(user_cluster.get_mount_pid(0)))
        kill_process(user_cluster.get_mount_pid(0))
        assert process.wait(timeout=60) != 0


@contextlib.contextmanager
def mount_in_pid_namespace(cluster, mount_point):
    """The kernel reports thread id 0 to this mount for every caller outside its namespace."""
    mount_point.mkdir(exist_ok=True)
    process = subprocess.Popen(["unshare", "--pid", "--fork", HLFS_BINARY, "--config", cluster.client_config, "mount",
                                "--foreground", mount_point])
    try:
        wait_until(lambda: os.path.ismount(mount_point))
        yield
    finally:
        run_command("umount", "--lazy", mount_point)
        assert process.wait(timeout=60) == 0


@pytest.mark.parametrize("run_test", [
    coherence.test_replaced_name_is_always_readable_and_linkable,
    lambda directories: coherence.test_exactly_one_of_two_equal_renames_succeeds(directories, os.mknod),
    coherence.test_directory_that_is_moved_during_a_rename_onto_it_stays_usable,
    lambda directories: coherence.test_link_of_a_descriptor_follows_the_file(directories, os.O_PATH, True),
    lambda directories: moved_directories.test_former_ancestor_is_replaced_from_the_directory(
        directories, "x/y", "x"),
    lambda directories: moved_directories.test_former_ancestor_is_renamed_by_any_system_call(
        directories, os.rename, os.O_PATH),
    lambda directories: moved_directories.test_former_ancestor_moves_into_the_directory(
        directories, "x/a/b/y", "x", has_target=True),
    lambda directories: moved_directories.test_parent_is_current_directly_after_a_move(
        directories, None, is_working_directory=False, has_entries=True),
])
def test_caller_outside_the_pid_namespace_of_the_mount(mounted_cluster, directories, tmp_path, run_test):
    with (mount_in_pid_namespace(mounted_cluster, tmp_path / "0"),
          mount_in_pid_namespace(mounted_cluster, tmp_path / "1")):
        run_test([tmp_path / str(index) / directories[0].name for index in range(2)])


def test_kernel_checks_a_caller_outside_the_pid_namespace(mounted_cluster, directories, tmp_path):
    create_file(directories[0] / "file", 0o640)
    os.mkfifo(directories[0] / "fifo", 0o644)
    with mount_in_pid_namespace(mounted_cluster, tmp_path):
        with contextlib.chdir(tmp_path / directories[0].name):
            with switch_user(OTHER):
                expect_errno(errno.EACCES, os.open, "file", os.O_RDONLY)
                os.close(os.open("fifo", os.O_RDONLY | os.O_NONBLOCK))
                expect_errno(errno.EACCES, open_with_openat2, "fifo", os.O_RDWR)
            with switch_user(OTHER, [PROJECT_GROUP]):
                os.close(os.open("file", os.O_RDONLY))


@contextlib.contextmanager
def mount_with_options(cluster, mount_point, options, *arguments):
    run_command(HLFS_BINARY, "--config", cluster.client_config, "mount", "-o", options, *arguments, mount_point)
    try:
        yield
    finally:
        run_command("umount", "--lazy", mount_point)


def test_kernel_checks_each_access_to_a_device(mounted_cluster, directories, tmp_path):
    os.mknod(directories[0] / "null", stat.S_IFCHR | 0o604, os.stat("/dev/null").st_rdev)
    with mount_with_options(mounted_cluster, tmp_path, "dev"):
        with contextlib.chdir(tmp_path / directories[0].name), switch_user(OTHER):
            os.close(open_with_openat2("null", os.O_RDONLY))
            expect_errno(errno.EACCES, open_with_openat2, "null", os.O_WRONLY)


@pytest.mark.parametrize("run_test", [
    lambda directories, monkeypatch: moved_directories.test_getcwd_follows_other_mounts(directories, monkeypatch, 0),
    lambda directories, _: coherence.test_names_of_a_large_file_share_the_page_cache(directories[::-1]),
])
def test_mount_with_default_permissions(mounted_cluster, directories, tmp_path, monkeypatch, run_test):
    with mount_with_options(mounted_cluster, tmp_path, "default_permissions"), contextlib.chdir("/"):
        run_test([tmp_path / directories[0].name, directories[1]], monkeypatch)


def test_caller_in_a_nested_pid_namespace_has_its_groups(directories):
    create_file(directories[0] / "file", 0o640)
    assert run_command("unshare", "--pid", "--fork", "--mount-proc", "setpriv", f"--reuid={OTHER}", f"--regid={OTHER}",
                       f"--groups={PROJECT_GROUP}", "cat", "file", cwd=directories[0]) == b"content"
