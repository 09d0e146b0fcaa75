"""Calls through a directory that another mount has moved or removed, while this one had a lease or was paused."""
import concurrent.futures
import errno
import os
import socket
import time

import pytest

import test_mount_moved_directories as moved_directories
from known_issues import expect_failure
from local_cluster import pause_processes
from mount_support import open_with_io_uring, requires_fuse
from test_mount_stopped_clocks import SERVER_COUNT, restart_servers

pytestmark = requires_fuse


def acquire_leases(*paths):
    for path in paths * 20:
        os.stat(path)


@pytest.mark.parametrize("has_target", [False, True])
@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x"), ("x/a/b/y", "x/a")])
def test_leased_former_ancestor_moves_into_the_directory(directories, path, ancestor, has_target):
    first, second = directories
    with moved_directories.move_open_directory(directories, path) as descriptor:
        file_id = os.stat(second / ancestor).st_ino
        if has_target:
            os.mkdir("target", dir_fd=descriptor)
        acquire_leases(first / ancestor)
        os.rename(first / ancestor, "target", dst_dir_fd=descriptor)
        assert os.stat("target", dir_fd=descriptor).st_ino == file_id
    assert os.stat(second / "moved/target").st_ino == file_id and not os.path.lexists(second / ancestor)


@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x/a/b")])
def test_former_ancestor_is_replaced_by_a_leased_directory(directories, path, ancestor):
    first, second = directories
    (second / path / "source/child").mkdir(parents=True)
    with moved_directories.move_open_directory(directories, path) as descriptor:
        acquire_leases(f"/proc/self/fd/{descriptor}/source/child")
        os.rename("source", first / ancestor, src_dir_fd=descriptor)
    assert os.listdir(second / ancestor) == ["child"] and os.listdir(second / "moved") == []


def test_removed_target_directory_precedes_the_type_of_the_source(mounted_cluster, directories):
    first, second = directories
    for name in ("source", "removed"):
        (first / name).mkdir()
    descriptor = os.open(first / "removed", os.O_PATH)
    with pause_processes(mounted_cluster.get_mount_pid(0)):
        (second / "removed").rmdir()
    with pytest.raises(OSError) as raised:
        os.link(first / "source", "target", dst_dir_fd=descriptor)
    os.close(descriptor)
    assert raised.value.errno in (errno.ENOENT, errno.EPERM)
    with expect_failure("removed-directory-error-order", is_intermittent=True):
        assert raised.value.errno == errno.ENOENT


@pytest.mark.parametrize("is_source, type_error, ancestor_error",
                         [(True, errno.ENOTDIR, errno.EINVAL), (False, errno.EISDIR, errno.ENOTEMPTY)])
def test_new_ancestor_precedes_the_types_of_the_operands(mounted_cluster, directories, is_source, type_error,
                                                         ancestor_error):
    first, second = directories
    for name in ("ancestor", "held"):
        (second / name).mkdir()
    (second / "held/file").touch()
    operands = [("ancestor", os.open(first, os.O_PATH)), ("file", os.open(first / "held", os.O_PATH))]
    (source, source_directory), (target, target_directory) = operands if is_source else reversed(operands)
    with concurrent.futures.ThreadPoolExecutor(1) as executor, pause_processes(mounted_cluster.get_mount_pid(0)):
        (second / "held").rename(second / "ancestor/held")
        call = executor.submit(os.rename, source, target, src_dir_fd=source_directory, dst_dir_fd=target_directory)
    for _, descriptor in operands:
        os.close(descriptor)
    assert call.exception().errno in (type_error, ancestor_error) and (second / "ancestor/held/file").is_file()
    with expect_failure("removed-directory-error-order", is_intermittent=True):
        assert call.exception().errno == ancestor_error


@pytest.fixture
def call_after_move(pause_machine, start_cluster, monkeypatch):
    """Returns a function that runs a call after its working directory has moved during a pause with stopped clocks."""
    def run_call(function, *arguments):
        with monkeypatch.context() as patch, concurrent.futures.ThreadPoolExecutor(1) as executor:
            patch.chdir(paused / "old/run")
            acquire_leases(paused / "old/run", "../file")
            with pause_machine(cluster.get_mount_pid(0)):
                restart_servers(cluster)
                (other / "old/run").rename(other / "new/run")
                call = executor.submit(function, *arguments)
                time.sleep(0.2)  # The request then waits in the kernel when the mount resumes.
            return call.result()

    cluster = start_cluster(SERVER_COUNT, 2)
    paused, other = cluster.get_mount(0), cluster.get_mount(1)
    (other / "old/run").mkdir(parents=True)
    (other / "new").mkdir()
    for name in ("old", "new"):
        (other / name / "file").write_text(name)
    yield run_call
    assert os.listdir(other / "old") == ["file"]


@pytest.mark.native_only
def test_bind_in_the_parent_succeeds_after_stopped_clocks(call_after_move):
    with socket.socket(socket.AF_UNIX) as listener:
        call_after_move(listener.bind, "../socket")


@pytest.mark.native_only
def test_parent_of_an_unreadable_call_is_current_after_stopped_clocks(call_after_move):
    with open(call_after_move(open_with_io_uring, "../file", os.O_RDONLY)) as file:
        content = file.read()
    assert content == "new"
