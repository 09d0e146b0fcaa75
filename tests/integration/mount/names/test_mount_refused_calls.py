"""The kernel's repetition of a refused call can end without a request. Later calls of the thread are not affected."""
import concurrent.futures
import contextlib
import ctypes
import errno
import functools
import os
import threading
import time

import pytest

from background_calls import repeat_in_background
from local_cluster import import_hlfs
from mount_support import AT_FDCWD, LIBC, requires_fuse
from test_mount_isolation import NOBODY, mount_in_pid_namespace

pytestmark = requires_fuse

AT_SYMLINK_FOLLOW = 0x400
AT_EMPTY_PATH = 0x1000


def link_until_source_is_missing(source, remote_source, target):
    """Another mount unlinks `source` meanwhile, so the last link fails with ENOENT."""
    remote_source.write_text("earlier")
    remover = threading.Timer(0.02, os.unlink, [remote_source])
    remover.start()
    with contextlib.suppress(FileNotFoundError):
        while True:
            os.link(source, target)
            os.unlink(target)
    remover.join()


def count_wrong_links(local, remote, opened_name, open_flags):
    """Links descriptors of `opened_name`, after a failed link of "source" and a remote replacement of `opened_name`."""
    wrong_link_count = 0
    for index in range(40):
        target = local / f"target{index}"
        link_until_source_is_missing(local / "source", remote / "source", target)
        (remote / opened_name).write_text("opened")
        (remote / "new").write_text("replacement")
        descriptor = os.open(local / opened_name, open_flags)
        os.rename(remote / opened_name, remote / f"old{index}")
        os.rename(remote / "new", remote / opened_name)
        result = LIBC.linkat(AT_FDCWD, b"/proc/self/fd/%d" % descriptor, AT_FDCWD, bytes(target), AT_SYMLINK_FOLLOW)
        os.close(descriptor)
        assert result == 0
        wrong_link_count += (remote / target.name).read_text() != "opened"
    return wrong_link_count


@pytest.mark.parametrize("opened_name, open_flags", [("other", os.O_RDONLY), ("source", os.O_PATH)])
def test_link_of_a_descriptor_links_its_file_after_a_failed_link(directories, opened_name, open_flags):
    assert count_wrong_links(*directories, opened_name, open_flags) == 0


def link_descriptor(descriptor, path_kind, target):
    """Returns whether linkat succeeded. The path arguments are equal for all descriptors with one number."""
    procfs_descriptor = os.open("/proc/self/fd", os.O_PATH)
    sources = {"empty": (descriptor, b""), "absolute": (AT_FDCWD, b"/proc/self/fd/%d" % descriptor),
               "relative": (procfs_descriptor, b"%d" % descriptor)}
    result = LIBC.linkat(*sources[path_kind], AT_FDCWD, bytes(target), AT_EMPTY_PATH | AT_SYMLINK_FOLLOW)
    assert result == 0 or ctypes.get_errno() == errno.ENOENT
    os.close(procfs_descriptor)
    return result == 0


@pytest.mark.parametrize("opens_in_other_thread", [False, True])
@pytest.mark.parametrize("path_kind", ["empty", "absolute", "relative"])
def test_links_of_descriptors_with_equal_paths_link_their_files(directories, path_kind, opens_in_other_thread):
    local, remote = directories
    contents = []

    def recreate_directory(_):
        with contextlib.suppress(OSError):  # It may contain the target.
            (remote / "run").rmdir()
        time.sleep(0.003)
        (remote / "run").mkdir(exist_ok=True)
        time.sleep(0.003)

    def link_replaced_file(name):
        (remote / name).write_text("opened")
        open_path = functools.partial(os.open, local / name, os.O_PATH)
        descriptor = executor.submit(open_path).result() if opens_in_other_thread else open_path()
        os.rename(remote / name, remote / f"old{name}")
        (remote / name).write_text("replacement")
        is_linked = link_descriptor(descriptor, path_kind, local / "run/target")
        if is_linked:
            contents.append((remote / "run/target").read_text())
            (remote / "run/target").unlink()
        os.close(descriptor)
        return is_linked

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with repeat_in_background(recreate_directory):
            for index in range(400):
                link_replaced_file(str(index))
        # Each of those links may overlap an rmdir and fail. The second link of each pair below overlaps none.
        for index in range(20):
            with repeat_in_background(recreate_directory):
                link_replaced_file(f"first{index}")
            assert link_replaced_file(f"second{index}")
    assert set(contents) == {"opened"}


def test_caller_outside_the_pid_namespace_links_the_file_of_its_descriptor(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path / "local"):
        directories = {name: (tmp_path / "local" / name, cluster.get_mount(0) / name) for name in ("other", "source")}
        for local, _ in directories.values():
            local.mkdir()
        assert count_wrong_links(*directories["other"], "other", os.O_RDONLY) == 0
        wrong_link_count = count_wrong_links(*directories["source"], "source", os.O_RDONLY)
    assert wrong_link_count == 0


def unlink_beside_remote_replacement(local, remote, name):
    """Another mount gives `name` to a second file and unlinks that. The first file keeps another name."""
    (remote / name).write_text("first")
    (remote / "second").write_text("second")
    os.link(remote / name, remote / f"{name}.kept")

    def replace_and_unlink():
        with contextlib.suppress(FileNotFoundError):
            os.rename(remote / "second", remote / name)
            os.unlink(remote / name)

    thread = threading.Thread(target=replace_and_unlink)
    thread.start()
    with contextlib.suppress(FileNotFoundError):
        os.unlink(local / name)
    thread.join()


def test_path_descriptor_can_be_reopened_after_a_failed_unlink(directories):
    local, remote = directories
    for index in range(200):
        name = f"file{index}"
        unlink_beside_remote_replacement(local, remote, name)
        (remote / name).write_text("new")
        descriptor = os.open(local / name, os.O_PATH)
        try:
            with open(f"/proc/self/fd/{descriptor}") as file:
                assert file.read() == "new"
        finally:
            os.close(descriptor)


@contextlib.contextmanager
def check_permissions_as_nobody():
    """Affects only the calling thread."""
    LIBC.setfsuid(NOBODY)
    try:
        yield
    finally:
        LIBC.setfsuid(0)


def link_until_denied(client, local):
    """`client` replaces the source, and at the same time removes the directory's write permission."""
    threads = [threading.Timer(0.01, client.chmod, [f"/{local.name}", 0o755]),
               threading.Timer(0.01, client.rename, [f"/{local.name}/second", f"/{local.name}/source"])]
    for thread in threads:
        thread.start()
    with contextlib.suppress(OSError):
        while threads[0].is_alive():
            with check_permissions_as_nobody():
                os.link(local / "source", local / "target")
            os.unlink(local / "target")
    for thread in threads:
        thread.join()
    client.chmod(f"/{local.name}", 0o777)


@pytest.mark.native_only
def test_link_of_a_deleted_file_fails_after_a_denied_link(start_cluster):
    cluster = start_cluster(1)
    mount_point = cluster.directory / "local"
    with mount_in_pid_namespace(cluster, mount_point), import_hlfs().Client(cluster.client_config) as client:
        for name in map(str, range(100)):
            client.mkdir(f"/{name}")
            client.chmod(f"/{name}", 0o777)
            for file_name in ("source", "second", "opened", "replacement"):
                client.write_bytes(f"/{name}/{file_name}", b"")
                client.chown(f"/{name}/{file_name}", NOBODY, NOBODY)
            link_until_denied(client, mount_point / name)
            client.rename(f"/{name}/opened", f"/{name}/source")
            with check_permissions_as_nobody(), open(mount_point / name / "source", "rb") as file:
                client.rename(f"/{name}/replacement", f"/{name}/source")
                result = LIBC.linkat(AT_FDCWD, b"/proc/self/fd/%d" % file.fileno(), AT_FDCWD,
                                     bytes(mount_point / name / "target"), AT_SYMLINK_FOLLOW)
                error_number = ctypes.get_errno()
            assert (result, error_number) == (-1, errno.ENOENT)
