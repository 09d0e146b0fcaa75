"""Inodes that a kernel holds without an open file, after a mount has removed their last name."""
import json
import os
import pathlib

from local_cluster import wait_until

PATH_FLAGS = os.O_PATH | os.O_NOFOLLOW


def test_only_held_inodes_outlive_their_names(mounted_cluster, directories):
    def count_orphans():
        return json.loads(mounted_cluster.run("fsck", "--json", check=False).stdout)["pending"].get("orphan", 0)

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

    wait_until(lambda: count_orphans() <= 6)
    # Each shard reclaims by itself, so the other orphans are certainly overdue only after a later one is gone.
    (holder / "later").touch()
    (directories[1] / "later").unlink()
    wait_until(lambda: count_orphans() <= 6)
    for directory, link, file in descriptors:
        os.chmod(f"/proc/self/fd/{directory}", 0o700)
        assert pathlib.Path(f"/proc/self/fd/{file}").read_bytes() == b"content"
        for descriptor in (directory, link, file):
            assert os.fstat(descriptor).st_nlink == 0
            os.close(descriptor)
    wait_until(lambda: count_orphans() == 0)
