"""Limits of open files without names, and of temporary names."""
import errno
import os
import time

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs, pause_processes
from mount_support import requires_fuse

hlfs = import_hlfs()


@requires_fuse
def test_unlinked_open_file_survives_a_long_pause_of_its_mount(start_cluster):
    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "scratch"
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR | os.O_SYNC)
    with expect_failure("unlinked-open-file-expires", errno.ESTALE), open(descriptor, "r+b", buffering=0) as file:
        file.write(b"content")
        path.unlink()
        with pause_processes(cluster.get_mount_pid(0)):
            time.sleep(25)
        file.truncate(4)
        assert os.pread(descriptor, 100, 0) == b"cont"


@pytest.mark.wide_only
def test_temporary_file_of_a_long_name_is_born_on_the_final_server(start_cluster):
    cluster = start_cluster(4)
    misplaced_count = 0
    with hlfs.Client(cluster.client_config) as client:
        for index in range(10):
            final_path = f"/{index:0250}"
            paths = [final_path, hlfs.make_temporary_path(final_path)]
            for path in paths:
                client.write_bytes(path, b"")
            misplaced_count += len({cluster.run_json("info", path)["hashed_server"] for path in paths}) - 1
    with expect_failure("long-temporary-name-moves-data"):
        assert misplaced_count == 0
