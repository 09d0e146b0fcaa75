"""Calls by a process whose directory another mount has moved, so that the kernel's tree above it is outdated."""
import concurrent.futures
import contextlib
import errno
import itertools
import os
import random
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes
from mount_support import expect_errno, get_working_directory, rename_with_io_uring

REPAIR_TIMEOUT_SECONDS = 0.25  # After this time, a change no longer waits for the other mount.


@contextlib.contextmanager
def move_open_directory(directories, path, new_path="moved", flags=os.O_PATH):
    """Yields a descriptor of `path` on the first mount, after the second one has renamed it to `new_path`."""
    first, second = directories
    (second / path).mkdir(parents=True, exist_ok=True)
    descriptor = os.open(first / path, flags)
    try:
        os.rename(second / path, second / new_path)
        yield descriptor
    finally:
        os.close(descriptor)


def repeat_while_refused(function, *arguments, **options):
    deadline = time.monotonic() + 30
    while True:
        try:
            return function(*arguments, **options)
        except OSError as error:
            assert error.errno == errno.ESTALE and time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.parametrize("has_target", [False, True])
@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x"), ("x/a/b/y", "x/a")])
def test_former_ancestor_moves_into_the_directory(directories, path, ancestor, has_target):
    first, second = directories
    with move_open_directory(directories, path) as descriptor:
        file_id = os.stat(second / ancestor).st_ino
        if has_target:
            os.mkdir("target", dir_fd=descriptor)
        os.rename(first / ancestor, "target", dst_dir_fd=descriptor)
        assert os.stat("target", dir_fd=descriptor).st_ino == file_id
    assert os.stat(second / "moved/target").st_ino == file_id and not (first / ancestor).exists()


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH])
@pytest.mark.parametrize("rename", [os.rename, rename_with_io_uring])
def test_former_ancestor_is_renamed_by_any_system_call(directories, rename, flags):
    first, second = directories
    with move_open_directory(directories, "x/y", flags=flags) as descriptor:
        rename(first / "x", "x", dst_dir_fd=descriptor)
    assert os.listdir(second / "moved") == ["x"]


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH])
@pytest.mark.parametrize("is_source", [False, True])
def test_rename_between_a_file_and_a_former_ancestor_has_the_right_error(directories, is_source, flags):
    first, second = directories
    (second / "x/y").mkdir(parents=True)
    (second / "x/y/file").touch()
    with move_open_directory(directories, "x/y", flags=flags) as descriptor:
        if is_source:
            expect_errno(errno.EISDIR, lambda: os.rename("file", first / "x", src_dir_fd=descriptor))
        else:
            expect_errno(errno.ENOTDIR, lambda: os.rename(first / "x", "file", dst_dir_fd=descriptor))


def check_working_directory(first, second, monkeypatch, idle_seconds):
    """Returns False for an outdated path after a change that has stopped waiting for the first mount."""
    (second / "x/y/z").mkdir(parents=True)
    (second / "other").mkdir()
    monkeypatch.chdir(first / "x/y/z")
    time.sleep(idle_seconds)
    for source, target, expected in [("x/y/z", "x/y/w", first / "x/y/w"), ("x/y", "other/v", first / "other/v/w"),
                                     ("other", "x/other", first / "x/other/v/w"), ("x/other/v/w", None, None)]:
        start_time = time.monotonic()
        os.rename(second / source, second / target) if target else os.rmdir(second / source)
        duration = time.monotonic() - start_time
        if (path := get_working_directory()) != expected:
            assert duration >= REPAIR_TIMEOUT_SECONDS, f"path={path}, expected {expected}"
            return False
    return True


@pytest.mark.parametrize("idle_seconds", [0, 8])  # The longer time exceeds the leases and the watch that chdir starts.
@pytest.mark.exclusive_processors
def test_getcwd_follows_other_mounts(directories, monkeypatch, idle_seconds):
    first, second = directories
    results = [check_working_directory(first / name, second / name, monkeypatch, idle_seconds) for name in "abc"]
    assert any(results)
    with expect_failure("getcwd-on-a-late-mount", is_intermittent=True):
        assert all(results)


@pytest.mark.parametrize("has_entries", [False, True])
@pytest.mark.parametrize("is_working_directory", [False, True])
def test_parent_is_current_directly_after_a_move(directories, monkeypatch, is_working_directory, has_entries):
    first, second = directories
    for name in "ab":
        (second / name).mkdir()
        (second / name / "name").write_text(name)
    (second / "a/run").mkdir()
    with contextlib.ExitStack() as stack:
        descriptor = None
        if is_working_directory:
            monkeypatch.chdir(first / "a/run")
        else:
            descriptor = os.open(first / "a/run", os.O_RDONLY)
            stack.callback(os.close, descriptor)
        file_ids = {name: os.stat(second / name / ("name" if has_entries else "")).st_ino for name in "ab"}
        for source, target in ["ab", "ba"] * 100:
            os.rename(second / source / "run", second / target / "run")
            assert os.stat("../name" if has_entries else "..", dir_fd=descriptor).st_ino == file_ids[target]


def test_parent_is_current_after_a_move_during_a_pause_of_the_mount(mounted_cluster, directories, monkeypatch):
    first, second = directories
    (second / "x/y").mkdir(parents=True)
    monkeypatch.chdir(first / "x/y")
    for source, target in [("x/y", "y"), ("y", "x/y")]:
        with pause_processes(mounted_cluster.get_mount_pid(0)):
            os.rename(second / source, second / target)
        assert os.stat("..").st_ino == os.stat((second / target).parent).st_ino


def test_parent_is_never_outdated_while_mounts_move_the_directories_of_each_other(directories):
    """Each mount's rename holds the kernel lock that its repair needs, so ".." may be refused for a moment."""
    def move_directory(own, other):
        (own / "a/run").mkdir(parents=True)
        (own / "b").mkdir()
        file_ids = {name: os.stat(own / name).st_ino for name in "ab"}
        descriptor = os.open(own / "a/run", os.O_RDONLY)
        try:
            for source, target in ["ab", "ba"] * 10:
                os.rename(other / source / "run", other / target / "run")
                assert repeat_while_refused(os.stat, "..", dir_fd=descriptor).st_ino == file_ids[target]
        finally:
            os.close(descriptor)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(move_directory, *([directories[(index + offset) % 2] / str(index) for index in range(4)]
                                            for offset in range(2))))


def test_absolute_paths_are_not_refused_during_moves_of_the_working_directory(directories, monkeypatch):
    def move_directory():
        for source, target in ["ab", "ba"] * 20:
            os.rename(second / source / "run", second / target / "run")

    first, second = directories
    (second / "a/run").mkdir(parents=True)
    (second / "b").mkdir()
    monkeypatch.chdir(first / "a/run")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        moves = executor.submit(move_directory)
        while not moves.done():
            os.symlink("target", first / "link")
            os.unlink(first / "link")
        moves.result()


def test_unlink_in_the_parent_spares_the_former_parent(directories, monkeypatch):
    first, second = directories
    (second / "x/y").mkdir(parents=True)
    (second / "x/file").touch()
    monkeypatch.chdir(first / "x/y")
    os.stat("../file")
    os.rename(second / "x/y", second / "y")
    expect_errno(errno.ENOENT, os.unlink, "../file")
    assert (second / "x/file").exists()


@pytest.mark.parametrize("idle_seconds", [0, 6])  # The longer time exceeds the reference that the lookup counts as.
@pytest.mark.parametrize("is_paused", [False, True])
def test_parent_of_an_idle_path_descriptor_is_current(mounted_cluster, directories, idle_seconds, is_paused):
    first, second = directories
    (second / "old/run/step").mkdir(parents=True)
    (second / "new").mkdir()
    for name in ("old", "new"):
        (first / name / "file").touch()
    descriptor = os.open(first / "old/run/step", os.O_PATH)
    try:
        time.sleep(idle_seconds)
        with pause_processes(*[mounted_cluster.get_mount_pid(0)] * is_paused):
            os.rename(second / "old/run", second / "new/run")
        if is_paused:  # The call holds a lock that the repair needs.
            repeat_while_refused(os.unlink, "../../file", dir_fd=descriptor)
        else:
            os.unlink("../../file", dir_fd=descriptor)
        assert (os.listdir(second / "old"), os.listdir(second / "new")) == (["file"], ["run"])
        assert os.stat("../..", dir_fd=descriptor).st_ino == os.stat(second / "new").st_ino
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(first / "new/run/step")
    finally:
        os.close(descriptor)


def test_repair_leaves_the_entry_to_a_working_directory(directories):
    with move_open_directory(directories, "x/y", flags=os.O_PATH) as descriptor:
        with subprocess.Popen("cat", cwd=directories[0] / "moved", stdin=subprocess.PIPE) as process:
            os.fstat(descriptor)
            assert os.readlink(f"/proc/{process.pid}/cwd") == str(directories[0] / "moved")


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


@pytest.mark.parametrize("path, ancestor", [("x/y", "x"), ("x/a/b/y", "x/a/b")])
def test_former_ancestor_is_replaced_from_the_directory(directories, path, ancestor):
    first, second = directories
    (second / path / "source/child").mkdir(parents=True)
    with move_open_directory(directories, path) as descriptor:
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


def test_other_calls_in_the_directory_do_not_affect_the_former_ancestor(directories, monkeypatch):
    first, second = directories
    (second / "x/y/a/b/c").mkdir(parents=True)
    monkeypatch.chdir(first / "x")
    with move_open_directory(directories, "x/y") as descriptor:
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


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount requires root")
@pytest.mark.parametrize("run_test", [
    lambda directories: test_former_ancestor_moves_into_the_directory(directories, "x/a/b/y", "x/a", has_target=True),
    lambda directories: test_former_ancestor_is_renamed_by_any_system_call(directories, os.rename, os.O_PATH),
    lambda directories: test_former_ancestor_is_replaced_from_the_directory(directories, "x/y", "x"),
    lambda directories: test_rename_between_a_file_and_a_former_ancestor_has_the_right_error(directories, False, 0),
    test_both_paths_of_a_rename_pass_former_ancestors,
    test_rename_of_an_entry_to_itself_keeps_it_usable,
])
def test_mount_that_cannot_repair_its_tree(mounted_cluster, directories, tmp_path, run_test):
    original, alias = tmp_path / "original", tmp_path / "alias"
    for mount_point in (original, alias):
        mount_point.mkdir()
    mounted_cluster.run("mount", original)
    subprocess.run(["mount", "--bind", original, alias], check=True)
    try:
        subprocess.run(["umount", original], check=True)  # No repair succeeds without the mount point.
        run_test([alias / directories[0].name, directories[1]])
    finally:
        subprocess.run(["umount", "--lazy", alias], check=True)


def call_for_errno(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@pytest.mark.parametrize("seed", [10, 15])
@pytest.mark.native_only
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
