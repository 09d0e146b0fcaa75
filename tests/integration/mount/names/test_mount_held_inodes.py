"""Inodes that a kernel holds without an open file, after a mount has removed their last name."""
import json
import os
import pathlib

import pytest

from local_cluster import pause_processes, wait_until

PATH_FLAGS = os.O_PATH | os.O_NOFOLLOW


def count_orphans(cluster):
    return json.loads(cluster.run("fsck", "--json", check=False).stdout)["pending"].get("orphan", 0)


def test_only_held_inodes_outlive_their_names(mounted_cluster, directories):
    holder = directories[0]
    descriptors = []
    for remover in directories:
        (holder / "directory").mkdir()
        (holder / "link").symlink_to("target")
        for name in ("file", "cached"):
            (holder / name).write_bytes(b"content")
        descriptors.append([os.open(holder / name, PATH_FLAGS) for name in ("directory", "link", "file")])
        (remover / "directory").rmdir()
        for name in ("link", "file", "cached"):
            (remover / name).unlink()

    wait_until(lambda: count_orphans(mounted_cluster) <= 6)
    # Each shard reclaims by itself, so the other orphans are certainly overdue only after a later one is gone.
    (holder / "later").touch()
    (directories[1] / "later").unlink()
    wait_until(lambda: count_orphans(mounted_cluster) <= 6)
    for directory, link, file in descriptors:
        os.chmod(f"/proc/self/fd/{directory}", 0o700)
        assert pathlib.Path(f"/proc/self/fd/{file}").read_bytes() == b"content"
        for descriptor in (directory, link, file):
            assert os.fstat(descriptor).st_nlink == 0
            os.close(descriptor)
    wait_until(lambda: count_orphans(mounted_cluster) == 0)


def test_directory_that_was_reclaimed_during_a_pause_has_no_names(mounted_cluster, directories):
    (directories[0] / "directory").mkdir()
    descriptor = os.open(directories[0] / "directory", PATH_FLAGS)
    try:
        with pause_processes(mounted_cluster.get_mount_pid(0)):
            (directories[1] / "directory").rmdir()
            wait_until(lambda: count_orphans(mounted_cluster) == 0)
        for function, *arguments in [(os.open, os.O_CREAT | os.O_EXCL), (os.mkdir,), (os.stat,), (os.unlink,)]:
            with pytest.raises(FileNotFoundError):
                function("name", *arguments, dir_fd=descriptor)
    finally:
        os.close(descriptor)
