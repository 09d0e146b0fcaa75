"""Links whose target path leads through a paused mount, so that mount 1 can act between the lookups and FUSE_LINK.

Mounts 2 and 3 only delay the path resolution.
"""
import concurrent.futures
import contextlib
import ctypes
import errno
import os
import subprocess
import time

import pytest

from background_calls import repeat_in_background
from local_cluster import create_local_cluster, pause_processes, wait_until
from mount_support import AT_FDCWD, LIBC, requires_fuse
from test_mount_refused_calls import AT_EMPTY_PATH, AT_SYMLINK_FOLLOW

pytestmark = requires_fuse


@pytest.fixture(scope="module")
def cluster():
    with create_local_cluster(1, 4) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def wait_for_request(cluster, tmp_path_factory):
    """Returns a function that waits until the mount with an index has an unanswered request, or a future is done."""
    connections = tmp_path_factory.mktemp("connections")
    subprocess.run(["mount", "-t", "fusectl", "none", connections], check=True)
    paths = [connections / str(os.minor(cluster.get_mount(index).stat().st_dev)) / "waiting" for index in range(4)]
    yield lambda index, future: wait_until(lambda: future.done() or int(paths[index].read_text()) > 0)
    subprocess.run(["umount", connections], check=True)


@pytest.fixture
def roots(cluster, tmp_path):
    roots = [cluster.get_mount(index) / tmp_path.name for index in range(4)]
    (roots[1] / "run").mkdir(parents=True)
    os.symlink(roots[0] / "run", roots[1] / "delay")
    return roots


def call_linkat(descriptor, source, target, flags=0):
    result = LIBC.linkat(descriptor, os.fsencode(source), AT_FDCWD, bytes(target), flags)
    return ctypes.get_errno() if result else 0


def pause_mount(cluster, index):
    return pause_processes(cluster.get_mount_pid(index))


def run_with_two_pauses(cluster, wait_for_request, call, first_change, second_change):
    """`call` waits for mount 2 during `first_change`, and its repetition for mount 3 during `second_change`."""
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with pause_mount(cluster, 3):
            with pause_mount(cluster, 2):
                future = executor.submit(call)
                wait_for_request(2, future)
                first_change()
            wait_for_request(3, future)
            second_change()
        return future.result()


def replace_name(source, name):
    os.link(source, name.with_name("new"), follow_symlinks=False)
    os.rename(name.with_name("new"), name)


@pytest.mark.parametrize("has_shared_inode", [True, False])
def test_link_through_a_hard_link_of_its_source_links_the_source(cluster, wait_for_request, roots, has_shared_inode):
    local, remote = roots[:2]
    for index in (2, 3):
        os.symlink(roots[index] / "delay", remote / f"version{index}")
        os.symlink(roots[index] / "delay", remote / f"copy{index}")
    (remote / "unrelated").write_text("never had the name source")

    def publish_version(index):
        replace_name(remote / f"version{index}", remote / "source")
        replace_name(remote / (f"version{index}" if has_shared_inode else f"copy{index}"), remote / "alias")

    publish_version(2)
    error_number = run_with_two_pauses(
        cluster, wait_for_request, lambda: call_linkat(AT_FDCWD, local / "source", local / "alias/target"),
        lambda: publish_version(3), lambda: replace_name(remote / "unrelated", remote / "alias"))
    assert error_number == 0
    names = {os.lstat(remote / name).st_ino: name for name in ("version2", "version3", "unrelated")}
    assert names[os.lstat(remote / "run/target").st_ino] != "unrelated"


@pytest.mark.parametrize("intermediate_call", ["none", "link_to_existing_name", "mkdir", "rename_noreplace"])
def test_link_of_a_descriptor_after_a_failed_name_change_links_its_file(
        cluster, wait_for_request, roots, tmp_path, intermediate_call):
    local, remote = roots[:2]
    for name in ("first", "second", "existing"):
        (remote / name).write_text(name)
    first, second = (os.open(local / name, os.O_RDONLY) for name in ("first", "second"))
    (tmp_path / "link").symlink_to(roots[2] / "delay")
    target = tmp_path / "link/target"
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        # The first link is refused because "first" is renamed, and its repetition fails in the lookup of the target.
        with pause_mount(cluster, 2):
            future = executor.submit(call_linkat, first, "", target, AT_EMPTY_PATH)
            wait_for_request(2, future)
            os.rename(remote / "first", remote / "first.old")
            (tmp_path / "link").unlink()
        assert future.result() == errno.ENOENT
        (tmp_path / "link").symlink_to(local / "run")
        calls = {"none": lambda: None,
                 "link_to_existing_name": lambda: call_linkat(AT_FDCWD, local / "second", local / "existing"),
                 "mkdir": lambda: LIBC.mkdir(bytes(local / "second"), 0o755),
                 "rename_noreplace": lambda: LIBC.renameat2(AT_FDCWD, bytes(local / "second"), AT_FDCWD,
                                                            bytes(local / "existing"), 1)}
        executor.submit(calls[intermediate_call]).result()
        os.rename(remote / "second", remote / "second.old")
        (remote / "second").write_text("replacement")
        error_number = executor.submit(call_linkat, second, "", target, AT_EMPTY_PATH).result()
    os.close(first)
    os.close(second)
    assert error_number == 0
    assert (remote / "run/target").read_text() == "second"


@pytest.mark.parametrize("is_replaced_by_symlink", [True, False])
def test_link_with_symlink_follow_links_no_symlink(cluster, wait_for_request, roots, tmp_path, is_replaced_by_symlink):
    local, remote = roots[:2]
    for name in ("source", "second", "data"):
        (remote / name).write_text(name)
    os.symlink("data", remote / "symlink")
    (tmp_path / "link").symlink_to(roots[2] / "delay")

    def replace_first_time():
        replace_name(remote / "second", remote / "source")
        (tmp_path / "link").unlink()
        (tmp_path / "link").symlink_to(roots[3] / "delay")

    error_number = run_with_two_pauses(
        cluster, wait_for_request,
        lambda: call_linkat(AT_FDCWD, local / "source", tmp_path / "link/target", AT_SYMLINK_FOLLOW),
        replace_first_time,
        lambda: replace_name(remote / ("symlink" if is_replaced_by_symlink else "data"), remote / "source"))
    assert error_number == 0
    assert not (remote / "run/target").is_symlink()


def test_link_ignores_a_target_that_was_briefly_a_link_of_its_source(cluster):
    """Two mounts link one target and unlink it. Each version of the source keeps a second name."""
    local, remote = (cluster.get_mount(index) / "shared-target" for index in range(2))
    remote.mkdir()
    (remote / "first").touch()
    os.link(remote / "first", remote / "source")
    deadline = time.monotonic() + 10

    def replace_source(index):
        os.symlink("missing", remote / f"version{index}")
        replace_name(remote / f"version{index}", remote / "source")

    def link_and_unlink(directory):
        while time.monotonic() < deadline:
            with contextlib.suppress(FileExistsError):
                os.link(directory / "source", directory / "target", follow_symlinks=False)
                os.unlink(directory / "target")

    with repeat_in_background(replace_source), concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(link_and_unlink, [local, cluster.get_mount(2) / "shared-target"] * 2))
