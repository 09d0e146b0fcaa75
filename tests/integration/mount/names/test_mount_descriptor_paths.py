"""/proc/PID/fd shows the path of an open file that still has its name."""
import os

from background_calls import repeat_in_background
from known_issues import expect_failure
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
