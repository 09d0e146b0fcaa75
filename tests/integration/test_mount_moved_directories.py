"""Renames by a process whose directory another mount has moved, so that the kernel's tree above it is outdated."""
import contextlib
import errno
import os
import time

import pytest

from mount_support import expect_errno


@contextlib.contextmanager
def move_open_directory(directories, path, new_path="moved"):
    """Yields a descriptor of `path` on the first mount, after the second one has renamed it to `new_path`."""
    first, second = directories
    (second / path).mkdir(parents=True, exist_ok=True)
    descriptor = os.open(first / path, os.O_RDONLY)
    try:
        os.rename(second / path, second / new_path)
        yield descriptor
    finally:
        os.close(descriptor)


def resolve_continuously(path):
    """Makes the kernel cache the directories of `path`."""
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        os.stat(path)


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("has_target", [False, True])
@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x"), ("x/a/b/y", "x/a")])
def test_former_ancestor_moves_into_the_directory(directories, path, ancestor, has_target, is_cached):
    first, second = directories
    with move_open_directory(directories, path) as descriptor:
        file_id = os.stat(second / ancestor).st_ino
        if has_target:
            os.mkdir("target", dir_fd=descriptor)
        if is_cached:
            resolve_continuously(first / ancestor)
        os.rename(first / ancestor, "target", dst_dir_fd=descriptor)
        assert os.stat("target", dir_fd=descriptor).st_ino == file_id
    assert os.stat(second / "moved/target").st_ino == file_id and not (first / ancestor).exists()


def test_former_ancestor_moves_below_the_working_directory(directories, monkeypatch):
    first, second = directories
    (second / "x/y/z/a/b").mkdir(parents=True)
    monkeypatch.chdir(first / "x/y/z")
    os.rename(second / "x/y", second / "y")
    os.rename(first / "x", "a/b/x")
    assert os.listdir(second / "y/z/a/b") == ["x"]


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x/a/b")])
def test_former_ancestor_is_replaced_from_the_directory(directories, path, ancestor, is_cached):
    first, second = directories
    (second / path / "source/child").mkdir(parents=True)
    with move_open_directory(directories, path) as descriptor:
        if is_cached:
            resolve_continuously(f"/proc/self/fd/{descriptor}/source/child")
        os.rename("source", first / ancestor, src_dir_fd=descriptor)
    assert os.listdir(second / ancestor) == ["child"] and os.listdir(second / "moved") == []


def test_current_ancestor_is_still_refused(directories):
    first, _ = directories
    with move_open_directory(directories, "x/a/y", "x/y") as descriptor:
        os.mkdir("source", dir_fd=descriptor)
        expect_errno(errno.EINVAL, lambda: os.rename(first / "x", "target", dst_dir_fd=descriptor))
        expect_errno(errno.ENOTEMPTY, lambda: os.rename("source", first / "x", src_dir_fd=descriptor))


def test_former_ancestor_is_not_moved_into_a_removed_directory(directories):
    first, second = directories
    with move_open_directory(directories, "x/y") as descriptor:
        os.rmdir(second / "moved")
        expect_errno(errno.ENOENT, lambda: os.rename(first / "x", "target", dst_dir_fd=descriptor))


@pytest.mark.parametrize("is_cached", [False, True])
def test_other_calls_in_the_directory_do_not_affect_the_former_ancestor(directories, monkeypatch, is_cached):
    first, second = directories
    (second / "x/y/a/b/c").mkdir(parents=True)
    monkeypatch.chdir(first / "x")
    with move_open_directory(directories, "x/y") as descriptor:
        if is_cached:
            resolve_continuously(first / "x")
        for _ in range(3):
            os.close(os.open(first / "x", os.O_PATH))
            os.mknod("a/b/c/file", dir_fd=descriptor)
            os.rename("a/b/c/file", "file", src_dir_fd=descriptor, dst_dir_fd=descriptor)
            os.rename("file", first / "x/file", src_dir_fd=descriptor)
            assert os.getcwd() == str(first / "x")


def test_rename_of_an_entry_to_itself_keeps_it_usable(directories):
    first, second = directories
    (second / "y/entry").mkdir(parents=True)
    with move_open_directory(directories, "y") as descriptor:
        entry_descriptor = os.open(first / "moved/entry", os.O_RDONLY)
        try:
            os.rename("entry", first / "moved/entry", src_dir_fd=descriptor)
            os.mkdir("child", dir_fd=entry_descriptor)
        finally:
            os.close(entry_descriptor)
    assert os.listdir(second / "moved/entry") == ["child"]
