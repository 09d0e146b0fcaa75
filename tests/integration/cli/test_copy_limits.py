"""Recursive copies whose source changes."""
import errno
import os
import subprocess

import fsspec
import pytest

from fsspec_support import act_as_user, unprivileged_directory  # noqa: F401
from local_cluster import HLFS_BINARY
from test_python_copies import filesystem, select_file_systems  # noqa: F401

FILE_COUNT = 300


def create_versions(source, root):
    """Creates the files {old,new}/tree/nested/{0,1,2}, whose content is their version."""
    for version in ("old", "new"):
        source.makedirs(f"{root}/{version}/tree/nested")
        source.pipe({f"{root}/{version}/tree/nested/{index}": version.encode() for index in range(3)})


def copy_with_change(filesystem, method, source_path, target_path, change_source, recursive=True):  # noqa: F811
    """Copies one file at a time, in the order of their paths. Calls `change_source` after the first one named 0."""
    pending_changes = [change_source]

    class ChangingCallback(fsspec.Callback):
        def branch(self, path_1, path_2, kwargs):
            if path_1.endswith("/0") and pending_changes:
                pending_changes.pop()()

    getattr(filesystem, method)(source_path, target_path, recursive, callback=ChangingCallback(), batch_size=1)
    assert not pending_changes


def read_copies(target, root):
    return [target.cat_file(path) for path in target.find(f"{root}/copy")]


@pytest.mark.parametrize("suffix, recursive", [("", True), ("/tree", True), ("/*", True), ("/tree/nested/*", True),
                                               ("/*/*/*", True), ("/tree/nested/*", False)])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_of_a_replaced_symlink_has_one_version(filesystem, tmp_path,  # noqa: F811
                                                           method, suffix, recursive):
    source, target = select_file_systems(filesystem, method)
    module = getattr(source, "client", os)
    create_versions(source, tmp_path)
    if not recursive:
        target.makedirs(f"{tmp_path}/copy")
    module.symlink("old", f"{tmp_path}/current")
    module.symlink("new", f"{tmp_path}/next")
    copy_with_change(filesystem, method, f"{tmp_path}/current{suffix}", f"{tmp_path}/copy",
                     lambda: module.rename(f"{tmp_path}/next", f"{tmp_path}/current"), recursive)
    assert not source.exists(f"{tmp_path}/next")
    assert read_copies(target, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("suffix, is_replaced", [("", True), ("/tree", True), ("/tree/nested", False), ("", False)])
@pytest.mark.parametrize("pattern", ["", "/*/*"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_finishes_a_renamed_directory(filesystem, tmp_path,  # noqa: F811
                                                  method, pattern, suffix, is_replaced):
    source, target = select_file_systems(filesystem, method)
    module = getattr(source, "client", os)
    create_versions(source, tmp_path)

    def rename_directory():
        module.rename(f"{tmp_path}/old{suffix}", f"{tmp_path}/archived")
        if is_replaced:
            module.rename(f"{tmp_path}/new{suffix}", f"{tmp_path}/old{suffix}")

    copy_with_change(filesystem, method, f"{tmp_path}/old/tree{pattern}", f"{tmp_path}/copy", rename_directory)
    assert read_copies(target, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("pattern", ["", "/*/*"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_reports_a_replaced_subdirectory(filesystem, tmp_path, method, pattern):  # noqa: F811
    """The new version may have come from a part of the source that was not yet listed."""
    source, target = select_file_systems(filesystem, method)
    create_versions(source, tmp_path)

    def replace_directory():
        getattr(source, "client", os).rename(f"{tmp_path}/old/tree/nested", f"{tmp_path}/archived")
        getattr(source, "client", os).rename(f"{tmp_path}/new/tree/nested", f"{tmp_path}/old/tree/nested")

    with pytest.raises(OSError) as error:
        copy_with_change(filesystem, method, f"{tmp_path}/old/tree{pattern}", f"{tmp_path}/copy", replace_directory)
    assert (error.value.errno, read_copies(target, tmp_path)) == (errno.EBUSY, [b"old"] * 3)


@pytest.mark.parametrize("suffix", ["", "/tree/nested"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_of_a_removed_version_fails(filesystem, tmp_path, method, suffix):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    create_versions(source, tmp_path)

    def replace_directory():
        source.rm(f"{tmp_path}/old{suffix}", recursive=True)
        getattr(source, "client", os).rename(f"{tmp_path}/new{suffix}", f"{tmp_path}/old{suffix}")

    with pytest.raises(OSError) as error:
        copy_with_change(filesystem, method, f"{tmp_path}/old/tree", f"{tmp_path}/copy", replace_directory)
    assert (error.value.errno, read_copies(target, tmp_path)) == (errno.EBUSY, [b"old"])


@pytest.mark.parametrize("replaces_symlink", [True, False])
def test_result_of_expand_path_names_the_current_file(filesystem, tmp_path, replaces_symlink):  # noqa: F811
    create_versions(filesystem, tmp_path)
    filesystem.symlink("old", f"{tmp_path}/current")
    path = filesystem.expand_path(f"{tmp_path}/current", recursive=True)[-1]
    if replaces_symlink:
        filesystem.rm(f"{tmp_path}/current")
        filesystem.symlink("new", f"{tmp_path}/current")
    else:
        filesystem.rm(f"{tmp_path}/old", recursive=True)
        filesystem.mv(f"{tmp_path}/new", f"{tmp_path}/old")
    filesystem.get_file(path, f"{tmp_path}/copy")
    filesystem.cp_file(path, f"{tmp_path}/copy")
    assert (tmp_path / "copy").read_bytes() == filesystem.cat_file(f"{tmp_path}/copy") == b"new"


@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_survives_a_replaced_file(filesystem, tmp_path, method):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    create_versions(source, tmp_path)
    paths = [f"{tmp_path}/{version}/tree/nested/1" for version in ("new", "old")]
    copy_with_change(filesystem, method, f"{tmp_path}/old", f"{tmp_path}/copy",
                     lambda: getattr(source, "client", os).rename(*paths))
    assert read_copies(target, tmp_path) == [b"old", b"new", b"old"]


def test_fsspec_copy_skips_a_removed_subdirectory(filesystem, tmp_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    copy_with_change(filesystem, "copy", f"{tmp_path}/old", f"{tmp_path}/copy",
                     lambda: filesystem.rm(f"{tmp_path}/old/tree", recursive=True))
    assert read_copies(filesystem, tmp_path) == [b"old"]


@pytest.mark.parametrize("new_path", ["old/tree/renamed", "old/moved"])
def test_fsspec_copy_has_a_renamed_subdirectory_once(filesystem, tmp_path, new_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    copy_with_change(filesystem, "copy", f"{tmp_path}/old", f"{tmp_path}/copy",
                     lambda: filesystem.mv(f"{tmp_path}/old/tree/nested", f"{tmp_path}/{new_path}"))
    assert read_copies(filesystem, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("suffix", ["", "/*", "/tree/nested"])
def test_fsspec_put_reports_an_unreadable_directory(filesystem, unprivileged_directory, tmp_path, suffix):  # noqa: F811
    create_versions(select_file_systems(filesystem, "put")[0], unprivileged_directory)
    (unprivileged_directory / "old/tree/nested").chmod(0)
    with pytest.raises(PermissionError), act_as_user(2000):
        filesystem.put(f"{unprivileged_directory}/old{suffix}", f"{tmp_path}/copy", recursive=True)


def test_fsspec_put_of_a_pattern_skips_an_unreadable_directory(filesystem, unprivileged_directory,  # noqa: F811
                                                               tmp_path):
    create_versions(select_file_systems(filesystem, "put")[0], unprivileged_directory)
    (unprivileged_directory / "new").chmod(0)
    with act_as_user(2000):
        filesystem.put(f"{unprivileged_directory}/*/tree/nested/*", f"{tmp_path}/copy")
    assert read_copies(filesystem, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("pattern", ["", "/*/nested/*"])
def test_fsspec_put_keeps_the_siblings_of_a_removed_file(filesystem, tmp_path, pattern):  # noqa: F811
    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    copy_with_change(filesystem, "put", f"{tmp_path}/old{pattern}", f"{tmp_path}/copy",
                     (tmp_path / "old/tree/nested/1").unlink)
    assert read_copies(filesystem, tmp_path) == [b"old"] * 2


@pytest.fixture
def overlay_directory(tmp_path):
    """A directory of FILE_COUNT files in the lower layer of an overlayfs mount."""
    for name in ("lower/source", "upper", "work", "merged"):
        (tmp_path / name).mkdir(parents=True)
    for index in range(FILE_COUNT):
        (tmp_path / f"lower/source/{index}").write_text("content")
    command = ["mount", "-t", "overlay", "overlay", "-olowerdir=lower,upperdir=upper,workdir=work", "merged"]
    if subprocess.run(command, cwd=tmp_path).returncode != 0:
        pytest.xfail("overlayfs cannot be mounted")  # A skipped test would fail in CI.
    yield tmp_path / "merged/source"
    subprocess.run(["umount", "--lazy", tmp_path / "merged"], check=True)


def test_put_survives_an_overlayfs_copy_up(shared_cluster, filesystem, overlay_directory, tmp_path):  # noqa: F811
    target = f"{tmp_path}/target"
    command = [HLFS_BINARY, "--config", shared_cluster.client_config, "put", "-r", overlay_directory, target]
    with subprocess.Popen(["timeout", "--signal=KILL", "300", *command]) as process:
        while process.poll() is None and not filesystem.exists(target):
            os.sched_yield()
        (overlay_directory / "job.log").touch()
    assert (process.returncode, len(filesystem.ls(target))) == (0, FILE_COUNT)


def test_fsspec_put_survives_an_overlayfs_copy_up(filesystem, overlay_directory, tmp_path):  # noqa: F811
    copy_with_change(filesystem, "put", str(overlay_directory), f"{tmp_path}/target",
                     (overlay_directory / "job.log").touch)
    assert len(filesystem.ls(f"{tmp_path}/target")) == FILE_COUNT


def test_fsspec_put_survives_an_automount(filesystem, overlay_directory, tmp_path):  # noqa: F811
    (overlay_directory / "mount").mkdir()  # The lazy unmount of overlay_directory includes it.
    command = ["mount", "-t", "tmpfs", "tmpfs", overlay_directory / "mount"]
    copy_with_change(filesystem, "put", str(overlay_directory), f"{tmp_path}/target",
                     lambda: subprocess.run(command, check=True))
    assert filesystem.isdir(f"{tmp_path}/target/mount")


@pytest.mark.parametrize("limit", [128, 600])
def test_put_of_a_tree_that_is_deeper_than_the_descriptor_limit(shared_cluster, filesystem, tmp_path,  # noqa: F811
                                                                limit):
    nested_path = "/".join(["d"] * (limit + 22))
    (tmp_path / "source" / nested_path).mkdir(parents=True)
    (tmp_path / "source" / nested_path / "file").write_text("content")
    command = ["prlimit", f"--nofile={limit}", HLFS_BINARY, "--config", shared_cluster.client_config]
    subprocess.run([*command, "put", "-r", tmp_path / "source", tmp_path / "target"], check=True)
    assert filesystem.cat_file(f"{tmp_path}/target/{nested_path}/file") == b"content"


@pytest.mark.parametrize("limit", [256, 1024])
def test_put_leaves_the_last_descriptors_to_files(shared_cluster, filesystem, tmp_path, limit):  # noqa: F811
    """Inherited descriptors replace those of connections and jobs, whose number varies. 60 descriptors are free."""
    nested_path = "/".join(["d"] * 100)
    (tmp_path / "source" / nested_path).mkdir(parents=True)
    (tmp_path / "source" / nested_path / "file").write_text("content")
    script = f'for number in {{3..{limit - 61}}}; do eval "exec $number</dev/null"; done; exec "$@"'
    command = ["prlimit", f"--nofile={limit}", "bash", "-c", script, "bash", HLFS_BINARY]
    arguments = ["--config", shared_cluster.client_config, "put", "-r", tmp_path / "source", tmp_path / "target"]
    subprocess.run([*command, *arguments], check=True, timeout=120)
    assert filesystem.cat_file(f"{tmp_path}/target/{nested_path}/file") == b"content"
