"""Another mount has changed the operands of a call since this one last saw them."""
import ctypes
import errno
import os
import select
import subprocess

import pytest

from mount_support import AT_FDCWD, LIBC, expect_errno, requires_fuse

pytestmark = requires_fuse
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="the test mounts or changes its user")

NOBODY_ID = 65534
RENAME_NOREPLACE, IN_DELETE_SELF = 1, 0x400


@pytest.fixture(params=["absolute", "relative"])
def paths(request, directories, monkeypatch):
    """The first mount has the leases of the directory, and an entry for its file "known"."""
    (directories[0] / "known").write_text("known")
    for _ in range(5):
        os.stat(directories[0] / "known")
    if request.param == "absolute":
        return directories
    monkeypatch.chdir(directories[0])
    return type(directories[0])("."), directories[1]


def rename_without_replacing(source, target):
    if LIBC.renameat2(AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), RENAME_NOREPLACE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2 failed")


def run_in_child(function):
    child_id = os.fork()
    if child_id == 0:
        exit_status = 1
        try:
            function()
            exit_status = 0
        finally:
            os._exit(exit_status)
    assert os.waitpid(child_id, 0)[1] == 0


CREATIONS = {
    "create": lambda directory: (directory / "unknown").open("x"),
    "symlink": lambda directory: os.symlink("known", directory / "unknown"),
    "link": lambda directory: os.link(directory / "known", directory / "unknown"),
    "rename": lambda directory: rename_without_replacing(directory / "known", directory / "unknown"),
}


@pytest.mark.parametrize("kind", CREATIONS)
def test_creation_of_an_unknown_existing_name_fails(paths, kind):
    local, remote = paths
    (remote / "unknown").write_text("unknown")
    expect_errno(errno.EEXIST, CREATIONS[kind], local)
    assert [(local / name).read_text() for name in ("known", "unknown")] == ["known", "unknown"]


@requires_root
@pytest.mark.parametrize("kind", ["create", "symlink", "link"])
def test_eexist_precedes_eacces_and_erofs(directories, tmp_path, kind):
    def create_as_nobody():
        os.chdir(directories[0])
        os.setuid(NOBODY_ID)
        expect_errno(errno.EEXIST, CREATIONS[kind], type(tmp_path)("denied"))

    for name in "denied", "read-only":
        (directories[0] / name).mkdir()
        (directories[0] / name / "known").touch()
        (directories[1] / name / "unknown").touch()
    run_in_child(create_as_nobody)
    subprocess.run(["mount", "--bind", "-o", "ro", directories[0], tmp_path], check=True)
    try:
        expect_errno(errno.EEXIST, CREATIONS[kind], tmp_path / "read-only")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_rename_follows_the_type_of_an_unknown_target(paths):
    local, remote = paths
    (remote / "directory").mkdir()
    (remote / "file").write_text("replaced")
    os.link(remote / "known", remote / "link")
    expect_errno(errno.EISDIR, os.rename, local / "known", local / "directory")
    os.rename(local / "known", local / "link")
    assert (local / "known").stat().st_nlink == 2
    os.rename(local / "known", local / "file")
    assert sorted(os.listdir(local)) == ["directory", "file", "link"]
    assert (local / "file").read_text() == "known"


@pytest.mark.parametrize("change", [os.unlink, lambda path: os.rename(path, path.with_name("target"))],
                         ids=["unlink", "rename"])
def test_change_of_a_source_that_was_renamed_fails(paths, change):
    local, remote = paths
    os.rename(remote / "known", remote / "moved")
    expect_errno(errno.ENOENT, change, local / "known")
    assert os.listdir(local) == ["moved"]


@pytest.mark.parametrize("is_directory", [False, True])
def test_rename_moves_the_file_that_has_the_name_now(paths, is_directory):
    local, remote = paths
    os.rename(remote / "known", remote / "moved")
    os.mkdir(remote / "known") if is_directory else os.mknod(remote / "known")
    file_id = (remote / "known").stat().st_ino
    os.rename(local / "known", local / "target")
    assert (local / "target").stat().st_ino == file_id
    assert (local / "moved").read_text() == "known"


def test_unlink_of_a_name_that_is_now_a_directory_fails(paths):
    local, remote = paths
    os.unlink(remote / "known")
    os.mkdir(remote / "known")
    expect_errno(errno.EISDIR, os.unlink, local / "known")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_unlink_keeps_a_file_whose_other_name_is_unknown(paths, is_replaced):
    """The kernel takes a file for deleted once its own link count is 0."""
    local, remote = paths
    with open(LIBC.inotify_init1(os.O_CLOEXEC), "rb", buffering=0) as events:
        assert LIBC.inotify_add_watch(events.fileno(), os.fsencode(local / "known"), IN_DELETE_SELF) > 0
        os.link(remote / "known", remote / "other")
        if is_replaced:
            os.unlink(remote / "known")
            os.mknod(remote / "known")
        os.unlink(local / "known")
        assert select.select([events], [], [], 0)[0] == []
    assert os.listdir(local) == ["other"]
    assert (local / "other").read_text() == "known"


@requires_root
def test_replacement_of_a_mount_point_can_be_unlinked(paths, tmp_path):
    local, remote = paths
    (tmp_path / "file").touch()
    subprocess.run(["mount", "--bind", tmp_path / "file", local / "known"], check=True)
    for _ in range(5):
        os.stat(local / "known")
    os.rename(remote / "known", remote / "moved")
    os.mknod(remote / "known")
    os.unlink(local / "known")  # Its lookup detaches the mount.
    assert os.listdir(local) == ["moved"]


def test_directory_with_the_name_of_the_new_file_is_resolved(directories, tmp_path):
    """The link makes the lookup of the directory resemble the last one of the path."""
    root = directories[0].parent
    name = directories[0].name + "-unknown"
    os.stat(directories[0])
    (directories[1].parent / name).mkdir()
    os.symlink(root / name, tmp_path / "link")
    (tmp_path / "link" / name).open("x").close()
    assert os.listdir(root / name) == [name]
