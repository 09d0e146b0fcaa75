"""Renames by a process whose directory another mount has moved, so that the kernel's tree above it is outdated."""
import contextlib
import errno
import itertools
import os
import random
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


def test_both_paths_of_a_rename_pass_former_ancestors(directories):
    first, second = directories
    (second / "x/z/y/child").mkdir(parents=True)
    with move_open_directory(directories, "x/z/y") as descriptor:
        os.rename(first / "x/z", "child/z", dst_dir_fd=descriptor)
    assert os.listdir(second / "moved/child") == ["z"]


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
            os.mknod("file", dir_fd=descriptor)
            os.rename("file", "a/b/c/file", src_dir_fd=descriptor, dst_dir_fd=descriptor)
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


def call_for_errno(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@pytest.mark.parametrize("seed", [10, 15])
def test_random_calls_on_open_directories_match_a_local_file_system(directories, tmp_path, seed):
    generator = random.Random(seed)
    # For each mount, pairs of descriptors: of a directory on the mount, and of its counterpart in tmp_path.
    pairs = [[(os.open(directory, os.O_PATH), os.open(tmp_path, os.O_PATH))] for directory in directories]

    def choose_operand(mount_pairs):
        return generator.choice(mount_pairs), "/".join(generator.choices("ab", k=generator.choice([1, 1, 1, 2])))

    try:
        for index in range(3000):
            mount_pairs = generator.choice(pairs)
            (pair, path), (target_pair, target_path) = choose_operand(mount_pairs), choose_operand(mount_pairs)
            function = generator.choice([os.mkdir, os.mkdir, os.rmdir, os.stat, os.rename, os.rename, os.rename])
            results = [call_for_errno(os.rename, path, target_path, src_dir_fd=pair[side], dst_dir_fd=target_pair[side])
                       if function is os.rename else call_for_errno(function, path, dir_fd=pair[side])
                       for side in range(2)]
            assert results[0] == results[1], f"call {index}: {function.__name__} {path} {target_path}"
            if function is os.stat and results[0] is None:
                mount_pairs.append(tuple(os.open(path, os.O_PATH, dir_fd=descriptor) for descriptor in pair))
                if len(mount_pairs) > 6:
                    for descriptor in mount_pairs.pop(generator.randrange(1, 6)):
                        os.close(descriptor)
    finally:
        for descriptor in itertools.chain(*pairs[0], *pairs[1]):
            os.close(descriptor)
