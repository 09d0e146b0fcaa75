"""A descriptor of a directory that another mount moves and removes while this one is paused."""
import errno
import os
import stat

from known_issues import expect_failure
from local_cluster import pause_processes
from mount_support import requires_fuse


@requires_fuse
def test_moved_and_removed_directory_has_attributes(start_cluster):
    cluster = start_cluster(1, 2)
    local, remote = cluster.get_mount(0), cluster.get_mount(1)
    (local / "a/held").mkdir(parents=True)
    (local / "b").mkdir()
    descriptor = os.open(local / "a/held", os.O_RDONLY)
    try:
        with pause_processes(cluster.get_mount_pid(0)):
            os.rename(remote / "a/held", remote / "b/held")
            os.rmdir(remote / "b/held")
        assert stat.S_ISDIR(os.stat(f"/proc/self/fd/{descriptor}").st_mode)
        with expect_failure("removed-moved-directory-gives-enoent", errno.ENOENT):
            assert os.stat("..", dir_fd=descriptor).st_ino == (remote / "b").stat().st_ino
    finally:
        os.close(descriptor)
