"""States that release 0.1.0 can leave behind, and that the current program never creates."""
import contextlib
import tarfile

import pytest

from known_issues import expect_failure
from local_cluster import REPOSITORY, LocalCluster, wait_until
from oversized_bucket_fixture import ARCHIVE, NAME_COUNT
from separate_servers import SeparateServers
from test_full_and_unreadable_disks import fill_file_system


def test_oversized_bucket_is_handed_off(tmp_path):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path)
    cluster = LocalCluster(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.start()
        cluster.run("fsck", "--repair-names", "--timeout", 60)  # The fixture has log/reset.
        names = cluster.run("ls", "/").stdout.splitlines()
        assert len(names) == NAME_COUNT
        cluster.add_servers(3)
        cluster.run("server", "remove", 0)

        def is_handed_off():
            return cluster.run_json("info", f"/{names[0]}")["data_server"] != 0

        wait_until(lambda: is_handed_off() or "share a hash bucket" in cluster.run("status", check=False).stdout)
        with expect_failure("oversized-bucket-blocks-handoff"):
            assert is_handed_off()


@pytest.mark.parametrize("fixture_name", ["format-1", "format-3-released"])
def test_upgrade_starts_without_any_free_space(tmp_path, fixture_name):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.mount_disk(0, "size=64m")
        with tarfile.open(REPOSITORY / f"tests/fixtures/{fixture_name}.tar.xz") as archive:
            archive.extractall(tmp_path)
        fill_file_system(cluster.get_data_directory(0))
        process = cluster.start_server(0)
        wait_until(lambda: process.poll() is not None or "is listening" in cluster.read_log(0))
        assert process.poll() is None
