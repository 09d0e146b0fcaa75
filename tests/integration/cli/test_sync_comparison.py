"""Which files of its target `hlfs sync` keeps, links, updates or copies."""
import json
import os
import shutil
import subprocess
import time
from contextlib import nullcontext

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from loop_disk import LoopDisk
from test_sync import MIB, Sync, describe_tree, sync  # noqa: F401
from test_sync_removals import create_output_files, mount_directory, pause_sync  # noqa: F401


def replace_with_copy(path):
    shutil.copy2(path, f"{path}.tmp")
    os.chown(f"{path}.tmp", path.stat().st_uid, path.stat().st_gid)
    os.rename(f"{path}.tmp", path)


def exchange_names(first, second):
    for old_path, new_path in [(first, f"{first}.tmp"), (second, first), (f"{first}.tmp", second)]:
        os.rename(old_path, new_path)


@pytest.fixture
def coarse_directory(tmp_path):
    """Its file system stores times in whole seconds."""
    (tmp_path / "disk").mkdir()
    disk = LoopDisk(tmp_path / "image", tmp_path / "disk", 64 * MIB, "-I", "128")
    disk.mount()
    yield disk.mount_point
    disk.unmount()


@pytest.mark.parametrize("change", ["new_name", "separated_name"])
def test_sync_keeps_the_links_of_unchanged_names(sync, change):  # noqa: F811
    if change == "separated_name":
        os.link(sync.source / "references/genome", sync.source / "a")
    sync.run()
    outside = sync.target.with_name("outside")
    os.link(sync.target / "references/genome", outside)
    if change == "new_name":
        os.link(sync.source / "references/genome", sync.source / "0")
    else:
        replace_with_copy(sync.source / "a")
    counts = json.loads(sync.run("--json", "-j", "1").stdout)
    assert (counts["copied_count"], counts["copied_bytes"]) == (1, 0 if change == "new_name" else 5 * MIB)
    assert (sync.target / "runs/1/genome").samefile(outside)
    sync.check_trees()


def test_parts_separate_names_that_the_source_has_separated(sync):  # noqa: F811
    for index in range(10):
        os.link(sync.source / "runs/1/counts", sync.source / f"empty/{index}")
        (sync.source / str(index)).touch()
        os.link(sync.source / str(index), sync.source / f"runs/link{index}")
    sync.run()
    inode_number = (sync.target / "runs/1/counts").stat().st_ino
    for name in ("empty/0", *map(str, range(10))):
        replace_with_copy(sync.source / name)
    for part in ("1/3", "2/3", "3/3"):
        sync.run("--part", part)
    sync.check_trees()
    assert (sync.target / "runs/1/counts").stat().st_ino == inode_number


def test_recursive_copy_keeps_the_links_of_identical_names(sync):  # noqa: F811
    source, target = sync.operands
    arguments = ["get" if source.startswith("hlfs:") else "put", "-r", "-j", "1", f"{source}/.", target]
    sync.cluster.run(*arguments)
    outside = sync.target.with_name("outside")
    os.link(sync.target / "references/genome", outside)
    os.link(sync.source / "references/genome", sync.source / "empty/genome")
    sync.cluster.run(*arguments)
    assert all((sync.target / name / "genome").samefile(outside) for name in ("empty", "references", "runs/1"))


@pytest.mark.parametrize("change", ["separation", "group"])
def test_recursive_copy_links_no_new_name_to_another_file(sync, change):  # noqa: F811
    source, target = sync.operands
    arguments = ["get" if source.startswith("hlfs:") else "put", "-r", f"{source}/.", target]
    (sync.source / "a1").write_text("content")
    (sync.source / "a1").chmod(0o640)
    os.link(sync.source / "a1", sync.source / "b1")
    sync.cluster.run(*arguments)
    replace_with_copy(sync.source / "b1") if change == "separation" else os.chown(sync.source / "a1", -1, 88)
    for name in "ab":
        os.link(sync.source / f"{name}1", sync.source / f"{name}2")
    sync.cluster.run(*arguments)
    for name in ("a1", "a2", "b1", "b2"):
        expected, copy = (sync.source / name).stat(), (sync.target / name).stat()
        assert (copy.st_nlink, copy.st_gid) == (expected.st_nlink, expected.st_gid), name


def test_sync_gives_a_private_file_no_name_on_a_public_copy(sync):  # noqa: F811
    sync.run()
    for root in (sync.source, sync.target):
        (root / "references/genome").chmod(0o644)
        os.link(root / "references/genome", root.with_name("outside"))
    (sync.source / "references/genome").chmod(0o700)
    os.link(sync.source / "references/genome", sync.source / "new")
    result = sync.run(check=False)
    assert result.returncode == 1 and "more accessible" in result.stderr
    assert not (sync.target / "new").exists()


def test_sync_gives_no_file_the_metadata_of_a_former_link(sync):  # noqa: F811
    (sync.source / "a").write_text("private")
    (sync.source / "a").chmod(0o600)
    os.link(sync.source / "a", sync.source / "runs/shared")
    sync.run()
    replace_with_copy(sync.source / "runs/shared")
    (sync.source / "runs/shared").chmod(0o664)
    os.link(sync.source / "runs/shared", sync.source / "runs/1/shared")
    sync.run("-j", "1")
    sync.check_trees()


def test_sync_updates_a_linked_file_in_place_only_if_it_has_no_other_name(sync):  # noqa: F811
    sync.run()
    (sync.source / "references/genome").chmod(0o640)
    assert sync.count_actions()[:2] == (0, 2)
    outside = sync.target.with_name("outside")
    os.link(sync.target / "references/genome", outside)
    (sync.source / "references/genome").chmod(0o666)
    sync.run()
    assert outside.stat().st_mode & 0o777 == 0o640
    sync.check_trees()


@pytest.mark.parametrize("mode, expected", [(0o444, (0, 0o444)), (0o666, (1, 0o644))])
def test_sync_keeps_a_link_that_leaves_both_trees(sync, mode, expected):  # noqa: F811
    sync.run()
    outside = sync.target.with_name("outside")
    for root in (sync.source, sync.target):
        os.link(root / "references/genome", root.with_name("outside"))
    (sync.source / "references/genome").chmod(mode)
    assert (sync.run(check=False).returncode, outside.stat().st_mode & 0o777) == expected
    assert all((sync.target / name / "genome").samefile(outside) for name in ("references", "runs/1"))


@pytest.mark.parametrize("options", [["--delete"], []])
@pytest.mark.parametrize("new_name", ["empty", "fifo/name"])
def test_sync_changes_no_outside_file_if_a_new_link_changes_a_type(sync, new_name, options):  # noqa: F811
    sync.run()
    outside = sync.target.with_name("outside")
    os.link(sync.target / "references/genome", outside)
    former_mode = outside.stat().st_mode
    (sync.source / "empty").rmdir()
    (sync.source / "fifo").unlink()
    (sync.source / "fifo").mkdir()
    os.link(sync.source / "references/genome", sync.source / new_name)
    (sync.source / new_name).chmod(0o600)
    assert sync.run(*options, check=False).returncode == (0 if options else 1)
    sync.run("--delete")
    sync.check_trees()
    assert outside.stat().st_mode == former_mode


def test_sync_compares_only_the_data_of_a_sparse_file(sync):  # noqa: F811
    os.truncate(sync.source / "sparse", 1 << 40)
    sync.run()
    assert sync.count_actions("--verify")[0] == 0
    status = (sync.target / "sparse").stat()
    with open(sync.target / "sparse", "r+b") as file:
        os.pwrite(file.fileno(), b"damage", 1 << 39)
    os.utime(sync.target / "sparse", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert sync.count_actions("--verify")[0] == 1


@pytest.mark.parametrize("suffix", ["/checksum", ""])
def test_sync_notices_exchanged_files_of_equal_size_and_time(sync, suffix):  # noqa: F811
    for name in ("first", "other"):
        (sync.source / name).mkdir()
        (sync.source / name / "checksum").write_text(name)
        os.utime(sync.source / name / "checksum", ns=(0, 10**18 + 1))
    sync.run()
    exchange_names(f"{sync.source}/first{suffix}", f"{sync.source}/other{suffix}")
    sync.run()
    sync.check_trees()


def create_similar_directories(root, size=5):
    """Their files `nested/checksum` differ only in content, and are clearly older than any later copy."""
    for name in ("first", "other"):
        path = root / name / "nested/checksum"
        path.parent.mkdir(parents=True)
        path.write_text(name.ljust(size))
        os.utime(path, ns=(0, 10**18 + 1))
    wait_until(lambda: time.time_ns() > path.stat().st_ctime_ns + 10**8)


@pytest.mark.parametrize("size", [5, 5 * MIB])
@pytest.mark.parametrize("parts", [["1/1"], ["1/2", "2/2"]])
def test_sync_notices_exchanged_directories_that_have_changed_since(sync, size, parts):  # noqa: F811
    create_similar_directories(sync.source, size)
    sync.run()
    for round_index in range(2):
        exchange_names(sync.source / "first", sync.source / "other")
        (sync.source / f"first/log{round_index}").touch()
        assert sync.run("--dry-run").stdout.count("/nested/checksum") == 2
        for part in parts:
            sync.run("--delete", "--part", part)
        sync.check_trees()


@pytest.mark.parametrize("suffix", ["", "/nested"])
def test_sync_notices_an_exchange_at_or_above_its_source(sync, suffix):  # noqa: F811
    create_similar_directories(sync.source)
    sync.operands[0] += f"/first{suffix}"
    sync.run()
    exchange_names(sync.source / "first", sync.source / "other")
    sync.run()
    assert next(sync.target.rglob("checksum")).read_text() == "other"


def test_import_notices_exchanged_directories_that_another_program_has_copied(mounted_cluster, directories, tmp_path):
    importer = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    create_similar_directories(importer.source)
    shutil.copytree(importer.source, importer.target)
    exchange_names(importer.source / "first", importer.source / "other")
    (importer.source / "first/log").touch()
    importer.run()
    importer.check_trees()


def test_repetition_notices_directories_that_were_exchanged_during_a_sync(sync):  # noqa: F811
    create_similar_directories(sync.source)
    create_output_files(sync.source / "first/nested/0")
    for name in ("first", "other"):
        create_similar_directories(sync.source / name / "nested/later")
    checksum = "first/nested/later/first/nested/checksum"
    os.rename(sync.source / "other/nested/checksum", sync.source / "other/nested/later/first/nested/checksum")
    with pause_sync(sync, sync.target / "first/nested/0" / f"{0:0>250}") as outcome:
        exchange_names(sync.source / "first", sync.source / "other")
    assert outcome[0] == 1
    sync.run()
    assert (sync.target / checksum).read_text() == "other"


@pytest.mark.parametrize("case", ["copy", "update", "live", "exchanged_back"])
def test_export_of_a_later_snapshot_notices_exchanged_directories(mounted_cluster, directories, tmp_path, case):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    create_similar_directories(export.source)
    (export.source / "unchanged").write_text("content")
    if case == "update":
        export.run()
        for path in export.source.rglob("checksum"):
            path.chmod(0o400)
    mounted_cluster.run("snapshot", "create", f"before-{case}")
    exchange_names(export.source / "first", export.source / "other")
    mounted_cluster.run("snapshot", "create", f"after-{case}")
    if case == "exchanged_back":
        exchange_names(export.source / "first", export.source / "other")
    wait_until(lambda: time.time_ns() > (export.source / "other").stat().st_ctime_ns + 10**8)
    export.run("--snapshot", f"before-{case}")
    assert export.count_actions("--snapshot", f"before-{case}")[:2] == (0, 0)
    assert (export.target / "first/nested/checksum").read_text() == "first"
    export.run(*[] if case == "live" else ["--snapshot", f"after-{case}"])
    assert (export.target / "first/nested/checksum").read_text() == "other"
    if case == "exchanged_back":
        export.run()
    export.check_trees()


def test_export_of_a_later_snapshot_notices_a_replacement_after_a_deleted_link(mounted_cluster, directories, tmp_path):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    create_similar_directories(export.source)
    source = export.source / "first/nested/checksum"
    os.link(source, source.with_name("link"))
    mounted_cluster.run("snapshot", "create", "linked")
    source.with_name("link").unlink()
    mounted_cluster.run("snapshot", "create", "unlinked")
    export.run("--snapshot", "linked")
    os.rename(export.source / "other/nested/checksum", source)
    wait_until(lambda: time.time_ns() > source.stat().st_ctime_ns + 10**8)
    export.run("--delete", "--snapshot", "unlinked")
    mounted_cluster.run("sync", export.target, f"hlfs:/{directories[0].name}/restored")
    assert os.listxattr(directories[0] / "restored/first/nested/checksum") == []
    export.run("--delete")
    export.check_trees()


def test_export_without_xattrs_notices_a_replacement_after_its_snapshot(mounted_cluster, directories, tmp_path,
                                                                        mount_directory):  # noqa: F811
    mount_directory("-t", "ramfs", "none", tmp_path / "disk")
    export = Sync(mounted_cluster, tmp_path / "disk", directories[0], is_import=False)
    create_similar_directories(export.source)
    mounted_cluster.run("snapshot", "create", "without-xattrs")
    exchange_names(export.source / "first", export.source / "other")
    wait_until(lambda: time.time_ns() > (export.source / "other").stat().st_ctime_ns + 10**8)
    assert "needs --verify" in export.run("--snapshot", "without-xattrs", check=False).stderr
    export.run()
    with expect_failure("sync-misses-replacement-behind-change-time"):
        assert (export.target / "first/nested/checksum").read_text() == "other"


def test_parts_notice_the_replacement_of_a_linked_name(sync):  # noqa: F811
    def create_files(content):
        for index in range(60):
            (sync.source / "new").write_text(content)
            os.utime(sync.source / "new", ns=(0, 10**18 + 1))
            os.rename(sync.source / "new", sync.source / f"file{index}")

    create_files("first")
    for index in range(60):
        os.link(sync.source / f"file{index}", sync.source / f"link{index}")
    sync.run()
    create_files("other")
    wait_until(lambda: time.time_ns() > sync.source.stat().st_ctime_ns + 10**8)
    for part in ("1/2", "2/2"):
        sync.run("--part", part)
    open_bug = expect_failure("sync-misses-replacement-behind-change-time", is_intermittent=True)
    with open_bug if sync.operands[0].startswith("hlfs:") else nullcontext():
        assert {path.read_text() for path in sync.target.glob("file*")} == {"other"}


def test_export_of_a_snapshot_recalls_no_live_write(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    (cluster.get_mount(0) / "log").write_text("line")
    cluster.run("snapshot", "create", "daily")
    with subprocess.Popen(["sh", "-c", "exec 3<> log; echo >&3; echo; read line"], cwd=cluster.get_mount(0),
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        with pause_processes(cluster.get_mount_pid(0)):
            start_time = time.monotonic()
            cluster.run("sync", "--snapshot", "daily", "hlfs:/", tmp_path / "export")
            assert time.monotonic() - start_time < 12  # A recall would wait for the delegation's expiry after 15 s.


def test_import_notices_another_source_with_equal_inode_numbers(mounted_cluster, directories, tmp_path,
                                                                mount_directory):  # noqa: F811
    for name in ("first", "other"):
        mount_directory("-t", "tmpfs", "none", tmp_path / name / "tree")
        path = tmp_path / name / "tree/checksum"
        path.write_text(name)
        os.utime(path, ns=(0, 10**18 + 1))
        wait_until(lambda: time.time_ns() > path.stat().st_ctime_ns + 10**8)
    assert (tmp_path / "first/tree").stat().st_ino == (tmp_path / "other/tree").stat().st_ino
    for name in ("first", "other"):
        Sync(mounted_cluster, tmp_path / name, directories[0], is_import=True).run()
    assert (directories[0] / "tree/checksum").read_text() == "other"


def test_alternating_imports_compare_no_file_in_their_own_directories(mounted_cluster, directories, tmp_path):
    importers = [Sync(mounted_cluster, tmp_path / name, directories[0], is_import=True) for name in "ab"]
    for index, importer in enumerate(importers):
        create_similar_directories(importer.source / str(index))
        importer.run()
    copy = importers[0].target / "0/first/nested/checksum"
    change_time = copy.stat().st_ctime_ns
    for importer in importers:
        importer.run()
    assert copy.stat().st_ctime_ns == change_time


def test_sync_compares_no_file_below_directories_with_new_entries(sync):  # noqa: F811
    """A comparison would renew the copy's change time."""
    create_similar_directories(sync.source)
    sync.run()
    change_time = (sync.target / "first/nested/checksum").stat().st_ctime_ns
    for name in ("../log", "first/nested/log", "first/log", "log"):
        (sync.source / name).touch()
    (sync.source / "first").chmod(0o700)
    sync.run()
    assert (sync.target / "first/nested/checksum").stat().st_ctime_ns == change_time


@pytest.mark.parametrize("parts", [["1/1"], ["1/2", "2/2"]])
@pytest.mark.parametrize("change", ["link", "mode", "removed_link", "removed_link_in_directory"])
def test_sync_notices_a_replacement_after_a_change_of_the_copy(sync, change, parts):  # noqa: F811
    create_similar_directories(sync.source)
    sync.run()
    source, copy = sync.source / "first/nested/checksum", sync.target / "first/nested/checksum"
    os.rename(sync.source / "other/nested/checksum", source)
    wait_until(lambda: time.time_ns() > source.stat().st_ctime_ns + 10**8)
    link = copy.with_name("link") if change == "removed_link_in_directory" else sync.target.with_name("outside")
    copy.chmod(0o400) if change == "mode" else os.link(copy, link)
    if change.startswith("removed_link"):
        link.unlink()
    for part in parts:
        sync.run("--part", part)
    content = copy.read_text()
    sync.run("--verify", "--delete")
    sync.check_trees()
    is_open = sync.operands[0].startswith("hlfs:") and change.startswith("removed_link") and (
        link.parent == copy.parent or len(parts) > 1)
    open_bug = expect_failure("sync-misses-replacement-behind-change-time", is_intermittent=True)
    with open_bug if is_open else nullcontext():
        assert content == "other"


@pytest.mark.parametrize("parts", [["1/1"], ["1/2", "2/2"]])
def test_sync_compares_no_file_that_an_earlier_run_has_added_or_checked(sync, parts):  # noqa: F811
    create_similar_directories(sync.source)
    sync.run()
    (sync.source / "first/nested/checksum").chmod(0o400)
    shutil.copy2(sync.source / "other/nested/checksum", sync.source / "added")
    wait_until(lambda: time.time_ns() > (sync.source / "added").stat().st_ctime_ns + 10**8)
    change_times = []
    for _ in range(2):
        for part in parts:
            sync.run("--part", part)
        change_times.append([(sync.target / name).stat().st_ctime_ns for name in ("added", "first/nested/checksum")])
    assert change_times[0] == change_times[1]


def test_sync_links_no_name_to_an_outdated_rival(sync):  # noqa: F811
    """The target is as after an interrupted replacement of a file that only its content has shown to be outdated."""
    os.link(sync.source / "references/genome", sync.source / "a")
    sync.run()
    replace_with_copy(sync.target / "a")
    status = (sync.target / "a").stat()
    (sync.target / "references/genome").write_bytes(bytes(status.st_size))
    os.utime(sync.target / "references/genome", ns=(status.st_atime_ns, status.st_mtime_ns))
    sync.run()
    sync.check_trees()


def test_sync_compares_a_file_with_a_new_change_time_once(sync):  # noqa: F811
    sync.run()
    exchange_names(sync.source / "sparse", sync.source / "fifo")
    exchange_names(sync.source / "sparse", sync.source / "fifo")
    source_time = (sync.source / "sparse").stat().st_ctime_ns
    wait_until(lambda: time.time_ns() > source_time + 10**8)
    assert sync.count_actions()[0] == 0
    wait_until(lambda: (sync.target / "sparse").stat().st_ctime_ns > source_time, timeout=20)
    change_time = (sync.target / "sparse").stat().st_ctime_ns
    assert sync.count_actions()[0] == 0
    assert (sync.target / "sparse").stat().st_ctime_ns == change_time


def test_import_notices_a_write_in_the_second_of_its_copy(mounted_cluster, directories, coarse_directory):
    importer = Sync(mounted_cluster, coarse_directory, directories[0], is_import=True)
    importer.source.mkdir()
    path = importer.source / "state"
    path.touch()
    wait_until(lambda: time.time() > path.stat().st_ctime + 3)  # A sync waits for a recently changed directory.
    time.sleep(1.02 - time.time() % 1)
    path.write_text("running")
    importer.run()
    path.write_text("success")
    importer.run()
    importer.check_trees()


def test_export_to_whole_seconds_copies_each_file_once(mounted_cluster, directories, coarse_directory):
    export = Sync(mounted_cluster, coarse_directory, directories[0], is_import=False)
    export.source.mkdir()
    (export.source / "file").write_text("first")
    export.run()
    assert export.count_actions() == (0, 0, 0, 2)
    status = (export.source / "file").stat()
    (export.source / "file").write_text("other")
    os.utime(export.source / "file", ns=(status.st_atime_ns, status.st_mtime_ns ^ 1))
    export.run()
    assert (export.target / "file").read_text() == "other"


def test_revert_keeps_unchanged_links_and_restores_the_rest(mounted_cluster, directories):
    root, name = directories[0], directories[0].name
    (root / "reference").write_text("reference")
    for index in range(4):
        (root / f"runs/{index}").mkdir(parents=True)
        os.link(root / "reference", root / f"runs/{index}/reference")
        (root / f"runs/{index}/checksum").write_text(str(index))
        os.utime(root / f"runs/{index}/checksum", ns=(0, 10**18))
    expected = describe_tree(root / "runs")
    mounted_cluster.run("snapshot", "create", name)
    (root / "runs/0/reference").unlink()
    replace_with_copy(root / "runs/1/reference")
    exchange_names(root / "runs/2/checksum", root / "runs/3/checksum")
    mounted_cluster.run("sync", "--snapshot", name, "--delete", "-j", "1", f"hlfs:/{name}/runs", root / "runs")
    assert describe_tree(directories[1] / "runs") == expected
    assert (directories[1] / "reference").stat().st_nlink == 5
