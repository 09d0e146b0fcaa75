"""Which file `hlfs snapshot restore` selects, and whether it links or copies it."""
import concurrent.futures
import os
import signal
import subprocess
import time

import pytest

from local_cluster import import_hlfs, pause_processes, wait_until

OLD_TIME_NS = 1_700_000_000 * 10**9


@pytest.fixture
def take_snapshot(mounted_cluster):
    """Returns a function that creates the snapshot `daily`."""
    yield lambda: mounted_cluster.run("snapshot", "create", "daily")
    mounted_cluster.run("snapshot", "delete", "daily")


def restore_path(cluster, *operands, **options):
    return cluster.run("snapshot", "restore", "daily", *operands, **options)


def read_metadata(path):
    status = path.stat()
    xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, xattrs


@pytest.mark.parametrize("is_absolute", [False, True])
def test_source_is_resolved_in_the_snapshot(mounted_cluster, directories, take_snapshot, tmp_path, is_absolute):
    root = directories[0]
    for version in ("v1", "v2"):
        (root / version).mkdir()
        (root / version / "genome").write_text(version)
    (root / "current").symlink_to(root / "v1" if is_absolute else "v1")
    (tmp_path / "local").symlink_to(root / "current")
    take_snapshot()
    (root / "current").unlink()
    (root / "current").symlink_to("v2")
    sources = [root / "current/genome", "current/genome", "v2/../current/./genome", tmp_path / "local/genome"]
    for index, source in enumerate(sources):
        restore_path(mounted_cluster, source, f"copy{index}", cwd=root)
        assert (root / f"copy{index}").read_text() == "v1", source
    restore_path(mounted_cluster, "current/", "directory", cwd=root)
    assert (root / "directory/genome").read_text() == "v1"

    (root / "v2/genome").unlink()
    for source in ["current/genome", *[f"hlfs:/{root.name}/current/genome"] * (not is_absolute)]:
        assert "name a TARGET" in restore_path(mounted_cluster, source, cwd=root, check=False).stderr
    assert os.listdir(root / "v2") == []


def test_root_of_a_mount_is_restored(start_cluster):
    cluster = start_cluster(1, 1)
    root = cluster.get_mount(0)
    (root / "run").mkdir()
    cluster.run("snapshot", "create", "daily")
    for index, source in enumerate([".", "run/..", root, f"{root}/", "hlfs:/"]):
        restore_path(cluster, source, f"copy{index}", cwd=root)
        assert os.listdir(root / f"copy{index}") == ["run"]


def test_symlink_that_left_the_mount_is_refused(mounted_cluster, directories, take_snapshot):
    root = directories[0]
    (root / "file").write_text("unrelated")
    (root / "outside").symlink_to(f"/{root.name}")
    take_snapshot()
    result = restore_path(mounted_cluster, root / "outside/file", root / "copy", check=False)
    assert result.returncode == 1 and "on no hlfs mount" in result.stderr


@pytest.mark.parametrize("use", ["open", "equal_bytes", "other_bytes", "unflushed_bytes"])
def test_shared_file_is_linked_if_its_content_is_equal(mounted_cluster, directories, take_snapshot, use):
    root = directories[0]
    with open(root / "reference", "wb") as file:
        file.seek(1 << 30)
        file.write(b"ACGT")
    (root / "run").mkdir()
    os.link(root / "reference", root / "run/reference")
    take_snapshot()
    with open(directories[1] / "reference", "r+b", buffering=0) as file:
        if use != "open":
            os.pwrite(file.fileno(), b"ACGT" if use == "equal_bytes" else b"ACGA", 1 << 30)
        if use != "unflushed_bytes":
            os.fsync(file.fileno())
        message = restore_path(mounted_cluster, root / "run", root / "restored").stderr
    with open(root / "restored/reference", "rb") as file:
        assert os.pread(file.fileno(), 8, 1 << 30) == b"ACGT"
    assert (root / "restored/reference").samefile(root / "reference") == (use in ("open", "equal_bytes"))
    if use == "open":
        assert message == ""
    else:
        assert ("modification time" if use == "equal_bytes" else "a copy instead of a hard link") in message


@pytest.mark.parametrize("difference, change_file", [
    ("mode", lambda path: path.chmod(0o777)), ("owner", lambda path: os.chown(path, 2002, -1)),
    ("group", lambda path: os.chown(path, -1, 2002)), ("modification time", os.utime),
    ("extended attributes", lambda path: os.setxattr(path, "user.md5", b"0000"))])
def test_changed_metadata_is_restored_or_reported(mounted_cluster, directories, take_snapshot, difference, change_file):
    root = directories[0]
    (root / "run/work").mkdir(parents=True)
    for name, other_path in (("result", "run/work/result"), ("shared", "shared")):
        (root / "run" / name).write_text(name)
        (root / "run" / name).chmod(0o600)
        os.setxattr(root / "run" / name, "user.md5", b"5d41")
        os.link(root / "run" / name, root / other_path)
    names = ["result", "work/result", "work", "."]
    for name in [*names, "shared"]:
        os.utime(root / "run" / name, ns=(OLD_TIME_NS, OLD_TIME_NS))
    expected = [read_metadata(root / "run" / name) for name in names]
    take_snapshot()
    for name in ("result", "shared"):
        change_file(root / "run" / name)
    live_metadata = [read_metadata(root / "run" / name) for name in ("result", "shared")]

    message = restore_path(mounted_cluster, root / "run", root / "restored").stderr
    assert [read_metadata(root / "restored" / name) for name in names] == expected
    assert (root / "restored/result").samefile(root / "restored/work/result")
    assert (root / "restored/shared").samefile(root / "shared")
    path = f"/{root.name}/restored/shared"
    assert message == f"hlfs: {path}: a hard link to the live file, which differs in its {difference}\n"
    assert [read_metadata(root / "run" / name) for name in ("result", "shared")] == live_metadata


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_interrupted_restore_removes_its_tree_however_long_that_takes(mounted_cluster, take_snapshot):
    file_count = 8000
    with import_hlfs().Client(mounted_cluster.client_config) as client:
        client.makedirs("/interrupted/run")
        client.write_bytes("/reference", b"ACGT")
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: client.link("/reference", f"/interrupted/run/{index}"), range(file_count)))
        take_snapshot()

        def count_restored_names():
            return client.stat("/reference").st_nlink - 1 - file_count

        command = ["snapshot", "restore", "daily", "/interrupted/run", "/interrupted/copy"]
        with subprocess.Popen([*mounted_cluster.get_command_prefix(), *command]) as process:
            wait_until(lambda: count_restored_names() > file_count // 4, poll_seconds=0.001)
            process.terminate()
            wait_until(lambda: count_restored_names() < file_count // 4, poll_seconds=0.001)
            with pause_processes(process.pid):
                time.sleep(2.5)
        assert process.returncode == -signal.SIGTERM
        assert client.listdir("/interrupted") == ["run"]
