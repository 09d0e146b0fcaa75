"""A directory's times are exact in every stat, on every mount."""
import os
import subprocess

from mount_support import requires_fuse

pytestmark = requires_fuse


def get_times(path):
    status = os.stat(path)
    return status.st_mtime_ns, status.st_ctime_ns


def test_each_entry_change_advances_the_times_on_another_mount(directories):
    writer, reader = directories
    descriptor = os.open(reader, os.O_RDONLY)
    for index in range(10):
        first, second, third = (writer / f"{name}-{index}" for name in ("first", "second", "third"))
        for change, *arguments in [(os.mknod, first), (os.link, first, second), (os.rename, second, third),
                                   (os.unlink, third), (os.mkdir, second), (os.rmdir, second)]:
            old_times = get_times(reader)
            change(*arguments)
            times = get_times(descriptor)
            assert times[0] > old_times[0] and times[1] > old_times[1], change
            assert get_times(writer) == times
    os.close(descriptor)


def test_explicit_time_replaces_earlier_changes_of_another_mount(directories):
    for index in range(10):
        (directories[0] / str(index)).touch()
        os.utime(directories[1], ns=(index, index))
        assert os.stat(directories[0]).st_mtime_ns == index


def test_tar_finds_a_new_tree_unchanged(directories):
    for trial in range(5):
        (directories[0] / str(trial)).mkdir()
        for index in range(30):
            (directories[0] / str(trial) / str(index)).write_bytes(bytes(100_000))
        subprocess.run(["tar", "-cf", "-", str(trial)], cwd=directories[1], stdout=subprocess.PIPE, check=True)
