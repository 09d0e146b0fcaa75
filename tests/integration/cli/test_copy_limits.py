"""Recursive copies whose source changes."""
import contextlib
import errno
import os
import subprocess
import time

import pytest

from local_cluster import HLFS_BINARY
from test_python_copies import filesystem, select_file_systems  # noqa: F401

FILE_COUNT = 300


def create_versions(source, root):
    """Creates the files {old,new}/tree/nested/{0,1,2}, whose content is their version."""
    for version in ("old", "new"):
        source.makedirs(f"{root}/{version}/tree/nested")
        source.pipe({f"{root}/{version}/tree/nested/{index}": version.encode() for index in range(3)})


def copy_with_change(filesystem, monkeypatch, method, source_path, target_path, change_source,  # noqa: F811
                     recursive=True):
    """Calls `change_source` after the copy of the file named 0."""
    method_name = {"copy": "cp_file", "get": "get_file", "put": "put_file"}[method]
    copy_file = getattr(filesystem, method_name)

    def copy_and_change(path, *arguments, **options):
        copy_file(path, *arguments, **options)
        if path.endswith("/0"):
            change_source()

    monkeypatch.setattr(filesystem, method_name, copy_and_change)
    getattr(filesystem, method)(source_path, target_path, recursive=recursive)


def read_copies(target, root):
    return [target.cat_file(path) for path in target.find(f"{root}/copy")]


@pytest.mark.parametrize("suffix, recursive", [("", True), ("/tree", True), ("/*", True), ("/tree/nested/*", True),
                                               ("/*/*/*", True), ("/tree/nested/*", False)])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_of_a_replaced_symlink_has_one_version(filesystem, monkeypatch, tmp_path,  # noqa: F811
                                                           method, suffix, recursive):
    source, target = select_file_systems(filesystem, method)
    module = getattr(source, "client", os)
    create_versions(source, tmp_path)
    if not recursive:
        target.makedirs(f"{tmp_path}/copy")
    module.symlink("old", f"{tmp_path}/current")
    module.symlink("new", f"{tmp_path}/next")
    copy_with_change(filesystem, monkeypatch, method, f"{tmp_path}/current{suffix}", f"{tmp_path}/copy",
                     lambda: module.rename(f"{tmp_path}/next", f"{tmp_path}/current"), recursive)
    assert not source.exists(f"{tmp_path}/next")
    assert read_copies(target, tmp_path) == [b"old"] * 3


@pytest.mark.parametrize("suffix, is_replaced", [("", True), ("/tree", True), ("/tree/nested", True), ("", False)])
@pytest.mark.parametrize("pattern", ["", "/*/*"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_fsspec_copy_of_a_renamed_directory_fails(filesystem, monkeypatch, tmp_path,  # noqa: F811
                                                  method, pattern, suffix, is_replaced):
    source, target = select_file_systems(filesystem, method)
    module = getattr(source, "client", os)
    create_versions(source, tmp_path)

    def rename_directory():
        module.rename(f"{tmp_path}/old{suffix}", f"{tmp_path}/archived")
        if is_replaced:
            module.rename(f"{tmp_path}/new{suffix}", f"{tmp_path}/old{suffix}")

    with pytest.raises(OSError) as error:
        copy_with_change(filesystem, monkeypatch, method, f"{tmp_path}/old/tree{pattern}", f"{tmp_path}/copy",
                         rename_directory)
    assert (error.value.errno, read_copies(target, tmp_path)) == (errno.EBUSY, [b"old"])


def test_fsspec_put_distinguishes_directories_with_one_change_time(filesystem, monkeypatch, tmp_path):  # noqa: F811
    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    directories = [path for path in tmp_path.rglob("*") if path.is_dir()]
    for _ in range(1000):
        for directory in directories * 2:  # The first change after a stat can get a fine-grained timestamp.
            directory.chmod(0o775)
        if len({directory.stat().st_ctime for directory in directories}) == 1:
            break
    time.sleep(0.1)  # A more recent change time never identifies a directory.

    def replace_parent():
        os.rename(tmp_path / "old", tmp_path / "archived")
        os.rename(tmp_path / "new", tmp_path / "old")

    with pytest.raises(OSError) as error:
        copy_with_change(filesystem, monkeypatch, "put", f"{tmp_path}/old/tree", f"{tmp_path}/copy", replace_parent)
    assert (error.value.errno, read_copies(filesystem, tmp_path)) == (errno.EBUSY, [b"old"])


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
def test_fsspec_copy_survives_a_replaced_file(filesystem, monkeypatch, tmp_path, method):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    create_versions(source, tmp_path)
    paths = [f"{tmp_path}/{version}/tree/nested/1" for version in ("new", "old")]
    copy_with_change(filesystem, monkeypatch, method, f"{tmp_path}/old", f"{tmp_path}/copy",
                     lambda: getattr(source, "client", os).rename(*paths))
    assert read_copies(target, tmp_path) == [b"old", b"new", b"old"]


def test_fsspec_copy_skips_a_removed_subdirectory(filesystem, monkeypatch, tmp_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    copy_with_change(filesystem, monkeypatch, "copy", f"{tmp_path}/old", f"{tmp_path}/copy",
                     lambda: filesystem.rm(f"{tmp_path}/old/tree", recursive=True))
    assert read_copies(filesystem, tmp_path) == [b"old"]


@pytest.mark.parametrize("new_path", ["old/tree/renamed", "old/moved"])
def test_fsspec_copy_reports_a_renamed_subdirectory(filesystem, monkeypatch, tmp_path, new_path):  # noqa: F811
    create_versions(filesystem, tmp_path)
    with pytest.raises(OSError) as error:
        copy_with_change(filesystem, monkeypatch, "copy", f"{tmp_path}/old", f"{tmp_path}/copy",
                         lambda: filesystem.mv(f"{tmp_path}/old/tree/nested", f"{tmp_path}/{new_path}"))
    assert error.value.errno == errno.EBUSY


@pytest.mark.parametrize("suffix", ["", "/*", "/tree/nested"])
def test_fsspec_put_reports_an_unreadable_directory(filesystem, monkeypatch, tmp_path, suffix):  # noqa: F811
    def scan_directory(path, scan_readable_directory=os.scandir):  # No mode stops root.
        if str(path).endswith("/nested"):
            raise PermissionError(errno.EACCES, "injected", path)
        return scan_readable_directory(path)

    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    monkeypatch.setattr(os, "scandir", scan_directory)
    with pytest.raises(PermissionError):
        filesystem.put(f"{tmp_path}/old{suffix}", f"{tmp_path}/copy", recursive=True)


def test_fsspec_put_keeps_the_siblings_of_a_removed_file(filesystem, monkeypatch, tmp_path):  # noqa: F811
    def scan_and_remove_file(path, scan_directory=os.scandir):
        entries = list(scan_directory(path))
        if str(path).endswith("/nested"):
            os.unlink(f"{path}/1")
        return contextlib.nullcontext(entries)

    create_versions(select_file_systems(filesystem, "put")[0], tmp_path)
    monkeypatch.setattr(os, "scandir", scan_and_remove_file)
    filesystem.put(f"{tmp_path}/old", f"{tmp_path}/copy", recursive=True)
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


def test_fsspec_put_survives_an_overlayfs_copy_up(filesystem, monkeypatch, overlay_directory, tmp_path):  # noqa: F811
    copy_with_change(filesystem, monkeypatch, "put", str(overlay_directory), f"{tmp_path}/target",
                     (overlay_directory / "job.log").touch)
    assert len(filesystem.ls(f"{tmp_path}/target")) == FILE_COUNT


def test_fsspec_put_survives_an_automount(filesystem, monkeypatch, overlay_directory, tmp_path):  # noqa: F811
    (overlay_directory / "mount").mkdir()  # The lazy unmount of overlay_directory includes it.
    command = ["mount", "-t", "tmpfs", "tmpfs", overlay_directory / "mount"]
    copy_with_change(filesystem, monkeypatch, "put", str(overlay_directory), f"{tmp_path}/target",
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
