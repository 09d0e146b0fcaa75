"""Calls on names that the kernel answers from its own tree or link count."""
import concurrent.futures
import contextlib
import errno
import os
import random
import sys
import time

import pytest

from known_issues import expect_failure
from mount_support import expect_errno, get_working_directory
from test_mount_isolation import AS_NOBODY, mount_in_pid_namespace, run_command
from test_mount_isolation import has_fusectl, require_namespaces, user_cluster, user_directory  # noqa: F401
from test_mount_moved_directories import move_open_directory
from test_mount_races import start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount requires root")

# Prints how often the link of a file failed although another mount had given it a name. With the source "watch",
# counts IN_DELETE_SELF instead, which shows the kernel's link count of 0 without a second race.
LINK_AFTER_REMOVAL = """
import concurrent.futures, ctypes, os, pathlib, sys, time
first, second, removal, source = sys.argv[1:]
failures = []
IN_DELETE_SELF = 0x400
libc = ctypes.CDLL(None)
inotify = libc.inotify_init()
descriptors = os.open("/proc/self/fd", os.O_PATH)
os.mkdir(f"{second}/remote")

def link_locally(path):
    try:
        os.link(path, f"{first}/local-{index}", src_dir_fd=descriptors)
    except OSError as error:
        failures.append(error)

def poll_until_removed(path):
    while pathlib.Path(path).is_fifo():
        pass

def link_remotely():
    try:
        os.link(f"{second}/{index}", f"{second}/remote/{index}")
    except FileNotFoundError:
        return False
    if source == "name":
        link_locally(f"{first}/remote/{index}")
    return not os.path.isfile(f"{second}/remote/{index}")  # Otherwise the rename came first.

with concurrent.futures.ThreadPoolExecutor(2) as executor:
    for index in range(100):
        os.mknod(f"{first}/new-{index}")
        path = f"{first}/{index}"
        os.mkfifo(path)  # For a regular file, may_linkat can refresh the attributes.
        descriptor = os.open(path if source == "descriptor" else "/", os.O_PATH)
        watch = libc.inotify_add_watch(inotify, os.fsencode(path), IN_DELETE_SELF) if source == "watch" else 0
        assert watch >= 0
        if removal.startswith("polled_"):
            executor.submit(poll_until_removed, path)
        link = executor.submit(link_remotely)
        time.sleep(index % 20 / 10000)
        os.unlink(path) if removal.endswith("unlink") else os.rename(f"{first}/new-{index}", path)
        if link.result() and source == "descriptor":
            link_locally(str(descriptor))
        if link.result() and watch and libc.inotify_rm_watch(inotify, watch) != 0:  # The event removes the watch.
            failures.append(path)
        os.close(descriptor)
print(failures, file=sys.stderr)
print(len(failures))
"""


def count_failed_links(command_prefix: list[str], directories, removal: str, source: str) -> int:
    return int(run_command(*command_prefix, sys.executable, "-c", LINK_AFTER_REMOVAL, *directories, removal, source))


@contextlib.contextmanager
def add_mount(*arguments):
    run_command("mount", *arguments)
    try:
        yield
    finally:
        run_command("umount", "--lazy", arguments[-1])


@contextlib.contextmanager
def bind_privately(mount_point, alias):
    alias.mkdir()
    with add_mount("--bind", "--make-private", mount_point, alias):
        yield


def hide_mount_point(mount_point):
    """No repair succeeds without the mount point, so the mount is late."""
    return add_mount("-t", "tmpfs", "tmpfs", mount_point)


@pytest.mark.parametrize("source", ["descriptor", "name"])
@pytest.mark.parametrize("removal", ["rename", "unlink"])
def test_link_after_a_removal_that_races_with_a_remote_link(directories, removal, source):
    assert count_failed_links([], directories, removal, source) == 0


def test_user_links_a_descriptor_after_an_unlink_that_races_with_a_remote_link(user_cluster):  # noqa: F811
    assert count_failed_links(AS_NOBODY, map(user_cluster.get_mount, range(2)), "unlink", "descriptor") == 0


def test_user_links_a_name_during_an_unlink_that_races_with_a_remote_link(user_cluster):  # noqa: F811
    assert count_failed_links(AS_NOBODY, map(user_cluster.get_mount, range(2)), "unlink", "name") == 0


@pytest.mark.parametrize("removal", ["rename", "unlink"])
@pytest.mark.native_only
def test_user_mount_reports_no_deletion_of_a_remotely_linked_file(user_cluster, removal):  # noqa: F811
    assert count_failed_links(AS_NOBODY, map(user_cluster.get_mount, range(2)), removal, "watch") == 0


@pytest.mark.native_only
@pytest.mark.parametrize("removal", ["polled_rename", "polled_unlink"])
def test_user_mount_keeps_the_link_count_beside_lookups_of_the_removed_name(user_cluster, removal):  # noqa: F811
    assert count_failed_links(AS_NOBODY, map(user_cluster.get_mount, range(2)), removal, "watch") == 0


@pytest.mark.parametrize("target", ["done", "archive/done"])
def test_getcwd_succeeds_under_the_old_and_the_new_name(mounted_cluster, directories, tmp_path, target):
    first, second = tmp_path / "alias" / directories[0].name, directories[1]
    (second / "run").mkdir()
    (second / "archive").mkdir()
    with bind_privately(mounted_cluster.get_mount(0), first.parent), contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_process("sleep", "infinity", cwd=first / "run"))]
        with hide_mount_point(mounted_cluster.get_mount(0)):
            os.rename(second / "run", second / target)
            processes.append(stack.enter_context(start_process("sleep", "infinity", cwd=first / target)))
        time.sleep(2)  # Until the mount has repaired its tree.
        paths = [os.readlink(f"/proc/{process.pid}/cwd") for process in processes]
    with expect_failure("getcwd-in-a-second-node", is_intermittent=True) if "/" in target else contextlib.nullcontext():
        assert paths == [str(first / target)] * 2


def test_getcwd_succeeds_after_a_repeated_rename(mounted_cluster, directories, tmp_path):
    first, second = tmp_path / "alias" / directories[0].name, directories[1]
    (second / "x/y").mkdir(parents=True)
    with (bind_privately(mounted_cluster.get_mount(0), first.parent), hide_mount_point(mounted_cluster.get_mount(0)),
          contextlib.chdir(first / "x"), move_open_directory([first, second], "x/y") as descriptor):
        os.rename(first / "x", "target", dst_dir_fd=descriptor)
        path = get_working_directory()
    with expect_failure("getcwd-after-repeated-rename", is_intermittent=True):
        assert path == first / "moved/target"


def test_former_ancestor_is_not_renamed_onto_a_file_outside_the_pid_namespace(mounted_cluster, directories, tmp_path):
    first, second = tmp_path / "alias" / directories[0].name, directories[1]
    for directory in (second / "x/y/z", second / "other"):
        directory.mkdir(parents=True)
        (directory / "file").touch()
    with (mount_in_pid_namespace(mounted_cluster, tmp_path / "mount"), bind_privately(tmp_path / "mount", first.parent),
          hide_mount_point(tmp_path / "mount"), contextlib.chdir(first / "x/y/z")):
        os.rename(second / "x/y", second / "moved")
        # The mount cannot tell these lookups from that of the rename's source.
        with start_process(sys.executable, "-c", "import os\nwhile True: os.stat('other/file')", cwd=first):
            for _ in range(10):
                expect_errno(errno.ENOTDIR, os.rename, first / "x", "file")
                os.close(os.open("file", os.O_RDONLY))


def test_mounts_move_the_same_directories_between_parents(directories):
    names = [f"{parent}/{name}" for parent in "ab" for name in "xyz"]
    for name in names[::2]:
        (directories[0] / name / "child").mkdir(parents=True)
    deadline = time.monotonic() + 10

    def list_error_numbers(index):
        generator = random.Random(index)
        error_numbers = set()
        while time.monotonic() < deadline:
            try:
                os.rename(*(directories[index % 2] / name for name in generator.sample(names, 2)))
            except OSError as error:
                error_numbers.add(error.errno)
        return error_numbers

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        error_numbers = set().union(*executor.map(list_error_numbers, range(6)))
    assert error_numbers <= {errno.ENOENT, errno.ENOTEMPTY, errno.ESTALE}
    assert len(list(directories[0].glob("*/*/child"))) == 3
    with expect_failure("moved-directory-rename-estale", is_intermittent=True):
        assert errno.ESTALE not in error_numbers


@pytest.mark.parametrize("link_directory", ["/proc/self/fd", "/dev/fd"])
def test_procfs_link_of_a_moved_directory_has_attributes(mounted_cluster, directories, link_directory):
    local, remote = directories
    (local / "a/held").mkdir(parents=True)
    (local / "b").mkdir()
    descriptor = os.open(local / "a/held", os.O_RDONLY)
    try:
        with hide_mount_point(mounted_cluster.get_mount(0)):
            os.rename(remote / "a/held", remote / "b/held")
            os.chmod(f"{link_directory}/{descriptor}", 0o750)
            assert os.stat(f"{link_directory}/{descriptor}").st_mode == (remote / "b/held").stat().st_mode == 0o40750
    finally:
        os.close(descriptor)
