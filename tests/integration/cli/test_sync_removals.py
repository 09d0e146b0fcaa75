"""What `hlfs sync --delete` must not remove, and when it removes the rest."""
import contextlib
import os
import shutil
import subprocess

import pytest

from local_cluster import wait_until
from test_sync import Sync, sync  # noqa: F401


@pytest.fixture
def mount_directory():
    """Returns a function with the arguments of mount(8), of which the last is the mount point."""
    with contextlib.ExitStack() as stack:
        def mount(*arguments):
            arguments[-1].mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", *arguments], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", arguments[-1]], check=True)
        yield mount


def create_output_files(directory):
    """The output of --verbose for these files exceeds a pipe's capacity."""
    directory.mkdir()
    for index in range(400):
        (directory / f"{index:0>250}").touch()


@contextlib.contextmanager
def pause_sync(sync, started_path, *options):  # noqa: F811
    """The sync waits within the files of create_output_files. Yields a list that then gets its status and stderr."""
    outcome = []
    with subprocess.Popen(sync.get_command("-v", "-j", "1", *options), stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True, errors="replace") as process:
        try:
            wait_until(started_path.exists)
            yield outcome
        finally:
            error_text = process.communicate()[1]
        outcome += [process.returncode, error_text]


@pytest.mark.parametrize("name, link_name, referent", [
    ("runs", "runs", "runs"), ("runs", "runs", "runs/1/counts"), ("runs", "empty/migrated", "runs/1"),
    ("runs/1/counts", "runs/1/counts", "runs/1/counts"), ("runs/1/counts", "counts", "runs/1/counts")])
def test_sync_keeps_the_file_behind_a_symlink_of_its_source(sync, name, link_name, referent):  # noqa: F811
    sync.run()
    shutil.rmtree(sync.source / name) if name == "runs" else (sync.source / name).unlink()
    (sync.source / link_name).symlink_to(sync.target / referent)
    (sync.source / "sparse").unlink()
    result = sync.run("--delete", "--verify", check=False)
    assert (result.returncode, "a symlink of the source leads to it" in result.stderr) == (1, True)
    assert (sync.target / "runs/1/counts").read_text() == "counts"
    assert not (sync.target / "sparse").exists()


def test_sync_keeps_a_directory_whose_symlink_names_an_absent_mount(sync):  # noqa: F811
    sync.run()
    shutil.rmtree(sync.source / "runs")
    (sync.source / "runs").symlink_to("/mnt/absent/tree/runs")
    assert sync.run("--delete", check=False).returncode == 1
    assert (sync.target / "runs/1/counts").read_text() == "counts"


@pytest.mark.parametrize("has_source_directory", [True, False])
@pytest.mark.parametrize("is_bind_mount", [True, False])
def test_export_deletes_nothing_on_another_mount(mounted_cluster, directories, tmp_path, mount_directory,
                                                 has_source_directory, is_bind_mount):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    (tmp_path / "other").mkdir()
    mount_directory(*(["--bind", tmp_path / "other"] if is_bind_mount else ["-t", "tmpfs", "none"]),
                    export.target / "scratch")
    names = ["scratch/file", "scratch/nested/file", "scratch/replaced"]
    (export.target / "scratch/nested").mkdir()
    for name in names:
        (export.target / name).write_text("only copy")
    (export.source / ("scratch/replaced" if has_source_directory else "")).mkdir(parents=True)
    result = export.run("--delete", check=False)
    assert (result.returncode, "mount point" in result.stderr) == (1, True)
    assert [(export.target / name).read_text() for name in names] == ["only copy"] * 3


@pytest.mark.parametrize("mounted_name", ["runs", "other"])
def test_import_refuses_a_directory_that_both_trees_share(mounted_cluster, directories, tmp_path, mount_directory,
                                                          mounted_name):
    importer = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    (importer.target / "runs").mkdir(parents=True)
    (importer.target / "runs/file").write_text("only copy")
    mount_directory("--bind", importer.target / "runs", importer.source / mounted_name)
    (importer.source / "new").touch()
    result = importer.run("--delete", check=False)
    assert (result.returncode, "may belong to both trees" in result.stderr) == (1, True)
    assert ((importer.target / "runs/file").read_text(), (importer.target / "new").exists()) == ("only copy", True)


def test_export_refuses_a_directory_that_both_trees_share(mounted_cluster, directories, tmp_path, mount_directory):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    for name in ("first", "second"):
        (export.source / name).mkdir(parents=True)
        (export.source / name / "file").write_text(name)
    mount_directory("--bind", export.source / "first", export.target / "second")
    assert export.run("--delete", check=False).returncode == 1
    assert (export.source / "first/file").read_text() == "first"


def test_sync_deletes_the_old_name_of_a_tree_after_its_copy(sync):  # noqa: F811
    sync.run()
    (sync.source / "runs").rename(sync.source / "renamed")
    actions = [line.split()[0] for line in sync.run("--delete", "-v", "-j", "1").stdout.splitlines()[:-1]]
    assert [action for action in actions if action != "update"] == ["copy"] * 4 + ["delete"] * 4
    sync.check_trees()


def test_sync_keeps_a_file_that_has_replaced_an_examined_one(sync):  # noqa: F811
    sync.run()
    (sync.target / "extra").write_text("examined")
    create_output_files(sync.source / "z")
    with pause_sync(sync, sync.target / "z", "--delete") as outcome:
        (sync.target / "empty/new").write_text("later")
        (sync.target / "empty/new").rename(sync.target / "extra")
    assert (outcome[0], (sync.target / "extra").read_text()) == (1, "later")


def test_sync_changes_nothing_behind_a_symlink_that_replaces_a_target_directory(sync):  # noqa: F811
    sync.run()
    (sync.target / "empty/extra").touch()
    create_output_files(sync.source / "empty/many")
    (sync.source / "empty/z").mkdir()
    (sync.source / "empty").chmod(0o777)
    outside = sync.target.with_name("outside")
    (outside / "many").mkdir(parents=True)
    (outside / "extra").touch()
    outside.chmod(0o700)
    with pause_sync(sync, sync.target / "empty/many", "--delete") as outcome:
        (sync.target / "empty").rename(sync.target.with_name("moved"))
        (sync.target / "empty").symlink_to("../outside")
    assert (outcome[0], outside.stat().st_mode & 0o777) == (1, 0o700)
    assert sorted(str(path.relative_to(outside)) for path in outside.rglob("*")) == ["extra", "many"]
    assert (sync.target.with_name("moved") / "extra").exists()


@pytest.mark.parametrize("is_first_sync", [True, False])
def test_parts_of_different_sources_fail_and_delete_nothing(sync, is_first_sync):  # noqa: F811
    for index in range(20):
        (sync.source / f"empty/{index}.tmp").write_text(str(index))
    if not is_first_sync:
        sync.run()
        (sync.source / "new").touch()
    sync.run("--delete", "--part", "1/2")
    names = set(os.listdir(sync.target / "empty"))
    for index in range(20):
        (sync.source / f"empty/{index}.tmp").rename(sync.source / f"empty/{index}")
    result = sync.run("--delete", "--part", "2/2", check=False)
    assert (result.returncode, "repeat all parts" in result.stderr) == (1, True)
    assert names <= set(os.listdir(sync.target / "empty"))
    for _ in range(2):
        for part in ("1/2", "2/2"):
            sync.run("--delete", "--part", part)
        sync.check_trees()


def test_sync_without_parts_removes_the_records_of_parts(sync):  # noqa: F811
    sync.run("--part", "2/3")
    sync.run()
    sync.check_trees()
