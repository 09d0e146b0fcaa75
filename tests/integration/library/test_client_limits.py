"""Limits of open files without names, of temporary names, and of the times of buffered writes."""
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


def test_buffered_write_changes_the_mtime_of_a_later_write(start_cluster):
    cluster = start_cluster(1)
    with hlfs.Client(cluster.client_config) as writer, hlfs.Client(cluster.client_config) as other_client:
        other_client.write_bytes("/file", b"00")
        with writer.open("/file", "r+b") as buffered_file:
            hlfs.file.QueuedFile(buffered_file.raw).write(b"A")
            time.sleep(0.1)  # The age of the write must exceed the transit time of its request.
            other_client.utime("/file", ns=(5, 5))
            with other_client.open("/file", "r+b", 0) as file:
                file.seek(1)
                file.write(b"B")
            modify_time_ns, content = other_client.stat("/file").st_mtime_ns, other_client.read_bytes("/file")
        assert other_client.read_bytes("/file") == b"AB"
        assert content == b"AB" or other_client.stat("/file").st_mtime_ns > modify_time_ns
