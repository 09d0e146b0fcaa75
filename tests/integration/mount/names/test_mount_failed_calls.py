"""The kernel fails a call after its lookups, without a request. The next call must not use those lookups."""
import contextlib
import ctypes
import errno
import os
import subprocess
import time

import pytest

from mount_support import AT_FDCWD, LIBC, expect_errno, requires_fuse
from test_mount_isolation import mount_with_options

pytestmark = [requires_fuse, pytest.mark.skipif(os.geteuid() != 0, reason="umount requires root")]


@pytest.fixture
def run_directories(mounted_cluster, directories, tmp_path):
    (directories[1] / "run").mkdir()
    with mount_with_options(mounted_cluster, tmp_path, "rw"):
        yield tmp_path / directories[0].name / "run", directories[1] / "run"


@pytest.fixture
def descriptor(run_directories):
    result = os.open(run_directories[0], os.O_RDONLY)
    yield result
    os.close(result)


def rename_to_another_file_system(directory):
    for _ in range(10):  # The first lookups take the leases.
        expect_errno(errno.EXDEV, os.rename, directory / "file", directory.parents[2] / "file")


def test_fstat_after_exdev_is_current(run_directories, descriptor):
    rename_to_another_file_system(run_directories[0])
    os.chmod(run_directories[1], 0o775)
    assert os.fstat(descriptor).st_mode & 0o777 == 0o775


def test_mkdir_after_exdev_ignores_the_former_path(run_directories, descriptor):
    rename_to_another_file_system(run_directories[0])
    os.rename(run_directories[1], run_directories[1].with_name("archive"))
    time.sleep(2.5)  # Longer than a lease.
    os.mkdir("output", dir_fd=descriptor)


def test_stat_with_the_registers_of_a_failed_one_is_current(run_directories):
    (run_directories[1] / "file").touch()
    descriptor = os.open(run_directories[0] / "file", os.O_PATH)
    path, status = ctypes.create_string_buffer(4096), ctypes.create_string_buffer(256)

    def get_size(value):
        path.value = os.fsencode(value)
        result = LIBC.statx(AT_FDCWD, path, 0, 0x7ff, status, 0)
        return int.from_bytes(status[40:48], "little") if result == 0 else None

    try:
        assert get_size(f"{run_directories[0]}/file/child") is None
        (run_directories[1] / "file").write_text("content")
        assert get_size(f"/proc/self/fd/{descriptor}") == len("content")
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("cause", ["target_descriptor", "mount_point"])
def test_link_with_the_registers_of_a_failed_one_finds_its_source(run_directories, descriptor, tmp_path_factory, cause):
    """The first call starts an early lookup of child/file, which is the source of the second call."""
    def link_file(source_directory, target_directory):
        for directory, number in (source_directory, descriptor), (target_directory, target_descriptor):
            os.dup2(descriptors[directory], number)
        result = LIBC.linkat(descriptor, b"file", target_descriptor, b"child/file", 0, 0)
        return 0 if result == 0 else ctypes.get_errno()

    local, remote = run_directories
    other_file_system = tmp_path_factory.mktemp("other")
    (remote / "child/child").mkdir(parents=True)
    (remote / "file").touch()
    (other_file_system / "child").mkdir()
    with contextlib.ExitStack() as stack:
        descriptors = {path: os.open(path, os.O_PATH) for path in (local, local / "child", other_file_system)}
        target_descriptor = os.dup(descriptor)
        for number in (*descriptors.values(), target_descriptor):
            stack.callback(os.close, number)
        if cause == "mount_point":
            subprocess.run(["mount", "--bind", other_file_system / "child", local / "child"], check=True)
            stack.callback(subprocess.run, ["umount", local / "child"], check=True)
        assert link_file(local, local if cause == "mount_point" else other_file_system) == errno.EXDEV
        (remote / "child/file").write_text("content")
        assert link_file(local / "child", local / "child") == 0
    assert (remote / "child/child/file").read_text() == "content"
