"""Calls below leased directories, and symbolic links whose ascent the mount predicts."""
import errno
import os
import subprocess

import pytest

from mount_support import expect_errno, requires_fuse

pytestmark = requires_fuse
ROUND_COUNT = 10  # The first calls take the leases.


@pytest.fixture
def deep_directories(directories):
    (directories[1] / "a/b/c/d").mkdir(parents=True)
    return [directory / "a/b/c/d" for directory in directories]


def test_each_call_sees_the_preceding_change_of_another_mount(deep_directories):
    local, remote = deep_directories
    for index in range(ROUND_COUNT):
        assert not (local / "file").exists()
        (remote / "file").write_text("x" * index)
        expect_errno(errno.EEXIST, os.open, local / "file", os.O_CREAT | os.O_EXCL)
        assert (local / "file").stat().st_size == index
        (remote / "file").rename(remote / "moved")
        expect_errno(errno.ENOENT, os.rename, local / "file", local / "moved")
        (remote / "file").write_text("replacement")
        (local / "file").rename(local / "moved")
        assert (local / "moved").read_text() == "replacement"
        (remote / "moved").unlink()
        expect_errno(errno.ENOENT, os.unlink, local / "moved")


@pytest.mark.skipif(os.geteuid() != 0, reason="mount requires root")
def test_call_that_left_the_mount_does_not_answer_one_in_the_covered_directory(deep_directories):
    local, remote = deep_directories
    descriptor = os.open(local.parent, os.O_PATH)
    subprocess.run(["mount", "-t", "tmpfs", "none", local.parent], check=True)
    try:
        for index in range(ROUND_COUNT):
            assert not (local / str(index)).exists()
            (remote / str(index)).touch()
            os.stat(f"d/{index}", dir_fd=descriptor)
    finally:
        os.close(descriptor)
        subprocess.run(["umount", local.parent], check=True)


def test_symbolic_link_ascends_through_the_current_parents(deep_directories):
    local, remote = deep_directories
    (remote / "link").symlink_to("../../file")
    parents = [local.parents[2] / name for name in ("b", "other")]
    for parent in parents:
        parent.mkdir(exist_ok=True)
        (parent / "file").write_text(parent.name)
    for index in range(ROUND_COUNT):
        source, target = parents[index % 2], parents[1 - index % 2]
        assert (source / "c/d/link").read_text() == source.name
        os.rename(remote.parents[2] / source.name / "c", remote.parents[2] / target.name / "c")


@pytest.mark.parametrize("target", ["../..", "../../", "../../.", "../../../b"])
def test_directory_behind_a_symbolic_link_has_current_times(deep_directories, target):
    local, remote = deep_directories
    (remote / "link").symlink_to(target)
    for index in range(ROUND_COUNT):
        (remote.parents[1] / str(index)).touch()
        assert (local / "link").stat().st_mtime_ns == remote.parents[1].stat().st_mtime_ns
