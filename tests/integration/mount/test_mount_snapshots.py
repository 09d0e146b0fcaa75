"""Snapshots through a read-only mount, and the restore of a deleted run."""
import errno
import fcntl
import os
import shutil
import stat
import struct
import subprocess

import pytest

from local_cluster import REPOSITORY, wait_until
from mount_support import expect_errno
from test_mount_lifecycle import HELPER_ENVIRONMENT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount and chown require root")


@pytest.fixture
def mount_snapshot(mounted_cluster, directories, tmp_path):
    """Returns a function that takes a snapshot, and returns the path of `directories` on its mount."""
    name = directories[0].name

    def create_and_mount():
        mounted_cluster.run("snapshot", "create", name)
        command = [REPOSITORY / "packaging/mount.hlfs", mounted_cluster.client_config, tmp_path]
        subprocess.run([*command, "-o", f"snapshot={name}"], env=HELPER_ENVIRONMENT, check=True)
        return tmp_path / name

    yield create_and_mount
    subprocess.run(["umount", "--lazy", tmp_path], check=False)


def create_run(directory):
    (directory / "reference").write_bytes(os.urandom(100_000))
    run = directory / "run"
    (run / "logs").mkdir(parents=True)
    os.link(directory / "reference", run / "reference")
    (run / "out.bam").write_bytes(os.urandom(9_000_000))
    os.link(run / "out.bam", run / "logs" / "out.link")
    for index in range(100):
        (run / "logs" / str(index)).write_bytes(os.urandom(index * 500))
    with open(run / "sparse", "wb") as file:
        file.seek(20_000_000)
        file.write(b"data")
        file.truncate(30_000_000)
    (run / os.fsdecode(b"\xff name")).write_bytes(b"bytes")
    os.symlink("out.bam", run / "symlink")
    os.mkfifo(run / "fifo")
    for path in (run / "out.bam", run / "logs", run / "logs" / "7"):
        os.setxattr(path, "user.sample", b"\0value")
        os.chown(path, 1234, 5678)
        os.chmod(path, 0o6750)
        os.utime(path, ns=(1_000_000_001, 2_000_000_002))
    return run


def describe_tree(root):
    description = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        properties = [status.st_mode, status.st_uid, status.st_gid, status.st_nlink, status.st_mtime_ns]
        if stat.S_ISREG(status.st_mode):
            properties += [path.read_bytes(), status.st_blocks]
        if stat.S_ISLNK(status.st_mode):
            properties.append(os.readlink(path))
        else:
            properties.append({name: os.getxattr(path, name) for name in os.listxattr(path)})
        description[path.relative_to(root)] = properties
    return description


def list_differences(left, right):
    return [path for path in left.keys() | right.keys() if left.get(path) != right.get(path)]


def get_listing_errno(directory):
    try:
        os.listdir(directory)
    except OSError as error:
        return error.errno
    return None


def test_deleted_run_is_readable_and_returns_with_its_hard_links(mounted_cluster, directories, mount_snapshot):
    run = create_run(directories[0])
    expected = describe_tree(run)
    snapshot = mount_snapshot()
    shutil.rmtree(run)
    assert not list_differences(describe_tree(snapshot / "run"), expected)

    mounted_cluster.run("snapshot", "restore", snapshot.name, run)
    restored = directories[1] / "run"
    assert sorted(os.listdir(directories[1])) == ["reference", "run"]
    assert not list_differences(describe_tree(restored), expected)
    assert (restored / "reference").samefile(directories[1] / "reference")
    assert (restored / "out.bam").samefile(restored / "logs" / "out.link")


def test_sync_onto_the_live_mount_reverts_a_tree(mounted_cluster, directories):
    run = create_run(directories[0])
    (run / "reference").unlink()  # A sync keeps only the hard links within its source.
    expected = describe_tree(run)
    name = directories[0].name
    mounted_cluster.run("snapshot", "create", name)
    (run / "logs" / "out.link").unlink()
    (run / "logs" / "9").write_bytes(b"overwritten")
    (run / "sparse").unlink()
    (run / "extra").write_bytes(b"extra")
    mounted_cluster.run("sync", "--snapshot", name, "--delete", f"hlfs:/{name}/run", run)
    assert not list_differences(describe_tree(directories[1] / "run"), expected)


def test_mount_refuses_changes_and_reports_the_deletion(mounted_cluster, directories, mount_snapshot):
    (directories[0] / "file").write_text("content")
    snapshot = mount_snapshot()
    expect_errno(errno.EROFS, os.unlink, snapshot / "file")
    expect_errno(errno.EROFS, os.open, snapshot / "file", os.O_WRONLY)
    with open(snapshot / "file") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        assert file.read() == "content"
        expect_errno(errno.EROFS, fcntl.flock, file, fcntl.LOCK_EX)
        tested_lock = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
        assert struct.unpack("hhqqi", tested_lock)[0] == fcntl.F_UNLCK

    result = mounted_cluster.run("rm", snapshot / "file", check=False)
    assert result.returncode == 1 and "do not show the same snapshot" in result.stderr
    assert (directories[0] / "file").exists()
    assert mounted_cluster.run("get", "--snapshot", snapshot.name, snapshot / "file", "-").stdout == "content"

    mounted_cluster.run("snapshot", "delete", snapshot.name)
    wait_until(lambda: get_listing_errno(snapshot) is not None)
    assert get_listing_errno(snapshot) == errno.ESTALE
