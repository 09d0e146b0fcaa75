"""What `hlfs sync --delete` must not remove, and when it removes the rest."""
import concurrent.futures
import contextlib
import os
import shutil
import subprocess

import pytest

from local_cluster import kill_process, wait_until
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


@pytest.mark.parametrize("options", [[], ["--delete"]])
@pytest.mark.parametrize("name", ["latest", "fifo"])
def test_sync_does_not_replace_a_target_with_a_symlink_to_itself(sync, name, options):  # noqa: F811
    sync.run()
    shutil.rmtree(sync.source / "runs")
    (sync.source / name).unlink()
    (sync.source / name).symlink_to(sync.target / name)
    expected_inode_number = (sync.source / name).stat().st_ino
    result = sync.run(*options, check=False)
    assert (result.returncode, "a symlink of the source leads to it" in result.stderr) == (1, True)
    assert (sync.source / name).stat().st_ino == expected_inode_number


def test_export_to_a_mount_does_not_replace_a_target_with_a_relative_symlink_to_itself(mounted_cluster, directories):
    root = directories[0]
    for name in ("source", "target"):
        (root / name).mkdir()
    (root / "target/genome").write_text("only copy")
    (root / "target/latest").symlink_to("genome")
    (root / "source/latest").symlink_to("../target/latest")
    result = mounted_cluster.run("sync", "--delete", f"hlfs:/{root.name}/source", root / "target", check=False)
    assert (result.returncode, (root / "source/latest").read_text()) == (1, "only copy")


def test_sync_finds_a_loop_through_another_symlink_of_the_source(sync):  # noqa: F811
    sync.run()
    shutil.rmtree(sync.source / "runs")
    (sync.source / "alias").symlink_to(sync.target / "latest")
    (sync.source / "latest").unlink()
    (sync.source / "latest").symlink_to("alias")
    expected_inode_number = (sync.source / "latest").stat().st_ino
    result = sync.run("--delete", check=False)
    assert (result.returncode, "a symlink of the source leads to it" in result.stderr) == (1, True)
    assert (sync.source / "latest").stat().st_ino == expected_inode_number


def test_sync_keeps_the_referent_of_symlinks_that_lead_to_each_others_copies(sync):  # noqa: F811
    (sync.source / "alias").symlink_to(os.readlink(sync.source / "latest"))
    sync.run()
    shutil.rmtree(sync.source / "runs")
    for name, other_name in (("latest", "alias"), ("alias", "latest")):
        (sync.source / name).unlink()
        (sync.source / name).symlink_to(sync.target / other_name)
    assert (sync.source / "latest").exists()
    for _ in range(2):
        assert sync.run("--delete", check=False).returncode == 1
    assert (sync.source / "latest").exists() and (sync.source / "alias").exists()


@pytest.mark.parametrize("directory_name", ["", "runs/1"])
def test_export_keeps_the_referent_of_a_symlink_that_leaves_its_mount(mounted_cluster, directories, tmp_path,
                                                                      directory_name):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    directory = export.source / directory_name
    directory.mkdir(parents=True)
    export.target.mkdir()
    (export.target / "genome").write_text("only copy")
    (export.target / "extra").touch()
    (directory / "latest").symlink_to(os.path.relpath(export.target / "genome", directory))
    assert (directory / "latest").read_text() == "only copy"
    result = export.run("--delete", check=False)
    assert result.returncode == 1 and "a symlink of the source leads to it" in result.stderr
    assert (export.target / "genome").exists() and not (export.target / "extra").exists()


def test_sync_deletes_nothing_behind_a_loop_of_symlinks_in_its_target(sync):  # noqa: F811
    sync.run()
    shutil.rmtree(sync.source / "runs")
    for name, referent in (("first", "second"), ("second", "first")):
        for root in (sync.source, sync.target):
            (root / name).symlink_to(sync.target / referent)
    result = sync.run("--delete", check=False)
    assert result.returncode == 1 and "cannot be resolved" in result.stderr
    assert (sync.target / "runs/1/counts").exists()


def test_sync_updates_a_symlink_to_which_another_one_leads(sync):  # noqa: F811
    (sync.source / "current").symlink_to(sync.target / "latest")
    sync.run()
    (sync.source / "latest").unlink()
    (sync.source / "latest").symlink_to(sync.target / "references")
    sync.run("--delete")
    sync.check_trees()


def test_import_deletes_nothing_if_a_symlink_leads_to_a_failed_mount(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.run("mkdir", "-p", "/archive/runs")
    (tmp_path / "migrated").symlink_to(cluster.get_mount(0) / "archive/runs")
    kill_process(cluster.get_mount_pid(0))
    result = cluster.run("sync", "--delete", tmp_path, "hlfs:/archive", check=False)
    assert result.returncode == 1 and "cannot be resolved" in result.stderr
    assert "runs" in cluster.run("ls", "hlfs:/archive").stdout.split()


@pytest.mark.parametrize("is_bind_mount", [False, True])
def test_sync_keeps_the_file_behind_a_symlink_in_a_kept_directory(sync, tmp_path, mount_directory,  # noqa: F811
                                                                  is_bind_mount):
    for name, text in {"runs/1/indirect": "../../empty", "empty/genome": "../references/genome",
                       "empty/loop": "../runs", "references/missing": "../missing"}.items():
        (sync.source / name).symlink_to(sync.target / "empty" if name == "runs/1/indirect" and is_bind_mount else text)
    sync.run()
    for name in ("runs", "references", "empty"):
        shutil.rmtree(sync.source / name)
    (sync.source / "sparse").unlink()
    if is_bind_mount:
        mount_directory("--bind", sync.target / "runs", tmp_path / "bound")
    (sync.source / "migrated").symlink_to(tmp_path / "bound" if is_bind_mount else sync.target / "runs")
    assert sync.run("--delete", check=False).returncode == 1
    assert (sync.source / "migrated/1/indirect/genome").exists()
    assert not (sync.target / "sparse").exists()


def test_export_to_a_mount_keeps_the_file_behind_two_relative_symlinks(mounted_cluster, directories):
    root = directories[0]
    for name in ("source", "target/runs"):
        (root / name).mkdir(parents=True)
    for name in ("genome", "extra"):
        (root / "target" / name).touch()
    (root / "target/runs/indirect").symlink_to("../genome")
    (root / "source/migrated").symlink_to("../target/runs")
    result = mounted_cluster.run("sync", "--delete", f"hlfs:/{root.name}/source", root / "target", check=False)
    assert (result.returncode, sorted(os.listdir(root / "target"))) == (1, ["genome", "migrated", "runs"])


def test_export_deletes_behind_the_symlinks_of_a_directory_that_the_source_has(mounted_cluster, directories, tmp_path):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    (export.source / "runs").mkdir(parents=True)
    (export.source / "old").touch()
    (export.source / "runs/link").symlink_to("../old")
    (export.source / "latest").symlink_to(export.target / "runs")
    export.run()
    (export.source / "old").unlink()
    export.run("--delete")
    export.check_trees()


def run_without_file_capabilities(command):
    """Root then has only the permissions of a file's mode."""
    return subprocess.run(["setpriv", "--bounding-set=-dac_override,-dac_read_search", *command], capture_output=True,
                          text=True)


def create_private_symlink(sync, directory, referent):  # noqa: F811
    """The source's `migrated` leads to `referent` through the new `directory`, which only another user may search."""
    directory.mkdir(0o700)
    (directory / "link").symlink_to(referent)
    os.chown(directory, 2000, 2000)
    (sync.source / "migrated").symlink_to(directory / "link")


@pytest.mark.parametrize("is_import, is_in_target", [(True, True), (True, False), (False, True)])
def test_sync_keeps_the_file_behind_a_symlink_that_it_may_not_follow(mounted_cluster, directories, tmp_path, is_import,
                                                                     is_in_target):
    command = Sync(mounted_cluster, tmp_path, directories[0], is_import)
    for root in (command.source, command.target):
        root.mkdir()
    (command.target / "genome").write_text("only copy")
    parent = command.target if is_in_target else tmp_path
    create_private_symlink(command, parent / "private", command.target / "genome")
    result = run_without_file_capabilities(command.get_command("--delete"))
    assert (result.returncode, "cannot be resolved: Permission denied" in result.stderr) == (1, True)
    assert (command.source / "migrated").read_text() == "only copy"


def test_import_deletes_below_an_unsearchable_ancestor(mounted_cluster, directories, tmp_path, monkeypatch):
    working_directory = tmp_path / "private/work/tree"
    working_directory.mkdir(parents=True)
    os.chown(tmp_path / "private", 2000, 2000)
    (tmp_path / "private").chmod(0o700)
    monkeypatch.chdir(working_directory)
    importer = Sync(mounted_cluster, working_directory, directories[0], is_import=True)
    importer.operands[0] = "."
    importer.target.mkdir()
    for name in ("genome", "extra"):
        (importer.target / name).touch()
    os.symlink(importer.target / "genome", "../link")
    os.symlink("../link", "migrated")
    assert run_without_file_capabilities(importer.get_command("--delete")).returncode == 1
    assert sorted(os.listdir(importer.target)) == ["genome", "migrated"]


def test_export_deletes_beside_a_symlink_into_a_private_directory_elsewhere(mounted_cluster, directories, tmp_path):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    for root in (export.source, export.target):
        root.mkdir()
    (export.target / "extra").touch()
    create_private_symlink(export, tmp_path / "private", "elsewhere")
    assert run_without_file_capabilities(export.get_command("--delete")).returncode == 0
    export.check_trees()


@pytest.mark.parametrize("referent, kept_names", [
    ("runs", ["runs"]), ("latest", ["latest", "runs"]),
    (".", ["extra", "latest", "runs"]), ("..", ["extra", "latest", "runs"])])
def test_import_keeps_the_files_below_a_symlink_of_its_source(mounted_cluster, directories, tmp_path, referent,
                                                              kept_names):
    importer = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    for root in (importer.source, importer.target):
        (root / "runs/1").mkdir(parents=True)
    for name in ("runs/1/file", "extra"):
        (importer.target / name).write_text("only copy")
    (importer.target / "latest").symlink_to("runs/1")
    (importer.source / "migrated").symlink_to(importer.target / referent)
    assert importer.run("--delete", check=False).returncode == 1
    assert sorted(os.listdir(importer.target)) == sorted([*kept_names, "migrated"])
    assert (importer.target / "runs/1/file").read_text() == "only copy"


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


def test_export_with_few_descriptors_deletes_on_an_overlay(mounted_cluster, directories, tmp_path, mount_directory):
    export = Sync(mounted_cluster, tmp_path / "merged", directories[0], is_import=False)
    for name in ("lower/tree/runs", "lower/tree/extra/nested", "upper", "work"):
        (tmp_path / name).mkdir(parents=True)
    for name in ("runs/old", "extra/first", "extra/nested/second"):
        (tmp_path / "lower/tree" / name).touch()
    (export.source / "runs").mkdir(parents=True)
    (export.source / "runs/new").touch()
    options = f"lowerdir={tmp_path}/lower,upperdir={tmp_path}/upper,workdir={tmp_path}/work"
    mount_directory("-t", "overlay", "-o", options, "overlay", tmp_path / "merged")
    subprocess.run(["prlimit", "--nofile=512", *export.get_command("--delete")], check=True)
    export.check_trees()


def test_sync_deletes_the_old_name_of_a_tree_after_its_copy(sync):  # noqa: F811
    sync.run()
    (sync.source / "runs").rename(sync.source / "renamed")
    actions = [line.split()[0] for line in sync.run("--delete", "-v", "-j", "1").stdout.splitlines()[:-1]]
    assert [action for action in actions if action != "update"] == ["copy"] * 4 + ["delete"] * 4
    sync.check_trees()


@pytest.mark.parametrize("name", ["runs", "sparse"])
def test_sync_replaces_the_old_name_with_a_symlink_after_its_copy(sync, name):  # noqa: F811
    sync.run()
    (sync.source / name).rename(sync.source / "zz")
    (sync.source / name).symlink_to("zz")
    lines = [line.split() for line in sync.run("--delete", "-v", "-j", "1").stdout.splitlines()[:-1]]
    is_new_name = ["/zz" in path for action, path in lines if action != "update"]
    assert is_new_name == sorted(is_new_name, reverse=True) and len(set(is_new_name)) == 2
    sync.check_trees()


def test_sync_replaces_a_file_with_a_directory_after_its_copy(sync):  # noqa: F811
    sync.run()
    (sync.source / "sparse").rename(sync.source / "empty/renamed")
    (sync.source / "sparse").mkdir()
    os.link(sync.source / "empty/renamed", sync.source / "sparse/link")
    lines = [line.split() for line in sync.run("--delete", "-v", "-j", "1").stdout.splitlines()[:-1]]
    assert [path for action, path in lines if action != "update"][0].endswith("empty/renamed")
    sync.check_trees()


def test_sync_deletes_nothing_after_a_rename_in_its_source(sync):  # noqa: F811
    (sync.source / "z").mkdir()
    (sync.source / "z/result").write_text("only copy")
    sync.run()
    create_output_files(sync.source / "many")
    with pause_sync(sync, sync.target / "many", "--delete") as outcome:
        (sync.source / "z/result").rename(sync.source / "result")
    assert outcome[0] == 1 and "nothing is deleted" in outcome[1]
    assert (sync.target / "z/result").read_text() == "only copy"
    sync.run("--delete")
    sync.check_trees()


def test_sync_deletes_nothing_after_a_failed_copy(mounted_cluster, directories, tmp_path, mount_directory):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    for root in (export.source, export.target):
        (root / "published").mkdir(parents=True)
    mount_directory("-t", "tmpfs", "-o", "ro", "none", export.target / "published")
    (export.source / "published/result").write_text("content")
    (export.target / "result").write_text("content")
    result = export.run("--delete", check=False)
    assert result.returncode == 1 and "nothing is deleted" in result.stderr
    assert (export.target / "result").exists()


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
    sync.run("--delete", "--part", "1/2")
    names = set(os.listdir(sync.target / "empty"))
    for index in range(20):
        (sync.source / f"empty/{index}.tmp").rename(sync.source / f"empty/{index}")
    result = sync.run("--delete", "--part", "2/2", check=False)
    assert (result.returncode, "repeat part 1," in result.stderr) == (1, True)
    assert names <= set(os.listdir(sync.target / "empty"))
    if is_first_sync:
        sync.run("--delete", "--part", "1/2")
        sync.check_trees()
    (sync.source / "later").touch()
    for _ in range(2):
        for part in ("1/2", "2/2"):
            sync.run("--delete", "--part", part)
        sync.check_trees()


@pytest.mark.parametrize("parts", [["1/1"], ["1/2", "2/2"]])
def test_sync_frees_a_full_target_for_its_repetition(mounted_cluster, directories, tmp_path, mount_directory, parts):
    mount_directory("-t", "tmpfs", "-o", "size=1m", "none", tmp_path / "disk")
    export = Sync(mounted_cluster, tmp_path / "disk", directories[0], is_import=False)
    (export.source / "old").mkdir(parents=True)
    for index in range(14):
        (export.source / f"old/{index}").write_bytes(bytes(64 << 10))
    export.run()
    (export.source / "old").rename(export.source / "new")
    assert 1 in [export.run("--delete", "--part", part, check=False).returncode for part in parts]
    for part in parts:
        export.run("--delete", "--part", part)
    assert (len(os.listdir(export.target / "new")), (export.target / "old").exists()) == (14, False)


@pytest.mark.parametrize("new_path", ["new", "runs/new/directory/file"])
def test_sync_frees_the_space_of_each_directory_of_a_full_target(
    mounted_cluster, directories, tmp_path, mount_directory, new_path
):
    mount_directory("-t", "tmpfs", "-o", "size=1m,nr_inodes=10k", "none", tmp_path / "disk")
    export = Sync(mounted_cluster, tmp_path / "disk", directories[0], is_import=False)
    runs = [export.source / f"runs/{index}" for index in range(200)]
    for run in runs:
        run.mkdir(parents=True)
        (run / "old").write_text("content")
        (run / "kept").touch()
    export.run()
    for run in runs:
        (run / "old").unlink()
    (export.source / new_path).parent.mkdir(parents=True, exist_ok=True)
    (export.source / new_path).write_bytes(b"x" * (1000 << 10))
    result = export.run("--delete", "--jobs", "1", check=False)
    assert (result.returncode, "changed" in result.stderr) == (1, False)
    assert [len(list(export.target.glob(f"runs/*/{name}"))) for name in ("old", "kept")] == [0, len(runs)]
    export.run("--delete")
    assert (export.target / new_path).stat().st_size == 1000 << 10


def test_sync_without_parts_removes_the_records_of_parts(sync):  # noqa: F811
    sync.run("--part", "2/3")
    sync.run()
    sync.check_trees()


@pytest.mark.parametrize("new_type", ["directory", "file"])
def test_concurrent_parts_replace_entries_that_have_changed_their_type(sync, new_type):  # noqa: F811
    def create_entries(is_directory):
        for path in (sync.source / f"entry{index}" for index in range(50)):
            if path.exists():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            if is_directory:
                path.mkdir()
            (path / "file" if is_directory else path).write_text("content")

    for _ in range(4):
        create_entries(new_type != "directory")
        sync.run("--delete")
        create_entries(new_type == "directory")
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda number: sync.run("--delete", "--part", f"{number}/3"), (1, 2, 3)))
        sync.check_trees()
