"""A descriptor of a directory that another mount moves and removes while this one is paused."""
import concurrent.futures
import contextlib
import errno
import os
import stat

from local_cluster import pause_processes
from mount_support import expect_errno, requires_fuse
from test_mount_permissions import OTHER, switch_user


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
        with contextlib.suppress(FileNotFoundError):  # POSIX's rmdir removes dot-dot. It must not lead to "a".
            assert os.stat("..", dir_fd=descriptor).st_ino == (remote / "b").stat().st_ino
    finally:
        os.close(descriptor)


@requires_fuse
def test_creation_in_a_removed_unwritable_directory_gives_enoent(mounted_cluster, directories):
    local, remote = directories
    for name in map(str, range(3)):
        (local / name).mkdir(0o755)
        descriptor = os.open(local / name, os.O_PATH)
        with concurrent.futures.ProcessPoolExecutor(1) as executor:
            executor.submit(os.getpid).result()
            with pause_processes(mounted_cluster.get_mount_pid(0)):
                (remote / name).rmdir()
                creation = executor.submit(expect_missing_directory, descriptor)
                concurrent.futures.wait([creation], timeout=0.1)
        os.close(descriptor)
        creation.result()


def expect_missing_directory(descriptor):
    with switch_user(OTHER):
        expect_errno(errno.ENOENT, lambda: os.mkdir("child", dir_fd=descriptor))
