"""/proc/PID/fd shows the path of an open file that still has its name."""
import contextlib
import os
import stat
import time

from background_calls import repeat_in_background
from known_issues import expect_failure
from local_cluster import wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse


def read_descriptor_path(file):
    return os.readlink(f"/proc/self/fd/{file.fileno()}")


def test_descriptor_has_its_path_beside_lookups_of_the_created_name(directories):
    path = directories[0] / "database-wal"
    with repeat_in_background(lambda _: os.access(path, os.F_OK)):
        for _ in range(300):
            with open(path, "w") as file, expect_failure("open-file-shown-as-deleted", is_intermittent=True):
                assert read_descriptor_path(file) == str(path)
            path.unlink()


def test_descriptor_follows_a_rename_beside_lookups_of_its_source(directories):
    source = directories[0] / "temporary"
    for target in (directories[0] / str(index) for index in range(300)):
        with open(source, "w") as file:
            with repeat_in_background(lambda _: os.access(source, os.F_OK)):
                os.rename(source, target)
            with expect_failure("open-file-shown-as-deleted", is_intermittent=True):
                assert read_descriptor_path(file) == str(target)


def test_idle_descriptor_follows_a_remote_rename_of_an_ancestor(directories):
    first, second = directories[:2]
    for name in ("file", "path", "fifo"):
        (second / name / "step").mkdir(parents=True)
        os.mknod(second / name / "step/output", 0o600 | (stat.S_IFIFO if name == "fifo" else stat.S_IFREG))
    (second / "directory/step/output").mkdir(parents=True)
    os.link(second / "file/step/output", second / "link")
    with contextlib.ExitStack() as stack:
        descriptors = {}
        open_flags = {"file": os.O_RDONLY, "path": os.O_PATH, "fifo": os.O_RDWR, "directory": os.O_RDONLY}
        for name, flags in open_flags.items():
            descriptors[name] = os.open(first / name / "step/output", flags)
            stack.callback(os.close, descriptors[name])
        os.stat(first / "link")
        time.sleep(5)  # The leases of the lookups expire.
        for name in descriptors:
            os.rename(second / name, second / f"renamed-{name}")
        for name, descriptor in descriptors.items():
            expected_path = str(first / f"renamed-{name}/step/output")
            wait_until(lambda: os.readlink(f"/proc/self/fd/{descriptor}") == expected_path)
