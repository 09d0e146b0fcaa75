"""The times of directories that change after an accepted data loss and a successful repair."""
import pytest

from local_cluster import import_hlfs
from test_name_repair_limits import check_repair, lose_operations, servers  # noqa: F401

hlfs = import_hlfs()
DIRECTORIES = [f"/run{index}" for index in range(12)]


@pytest.mark.parametrize("lost_file_count", [100, 0])  # 0 is the control.
@pytest.mark.parametrize("method_name", ["stat", "utime"])
def test_create_changes_the_mtime_of_its_directory(servers, method_name, lost_file_count):  # noqa: F811
    def create_files(client, prefix, file_count):
        for directory in DIRECTORIES:
            client.makedirs(directory, exist_ok=True)
            for index in range(file_count):
                client.write_bytes(f"{directory}/{prefix}{index}", b"")
            getattr(client, method_name)(directory)

    with hlfs.Client(servers.client_config) as client:
        create_files(client, "old", 40)
    with lose_operations(servers) as client:
        create_files(client, "lost", lost_file_count)
    check_repair(servers)
    unchanged_count = 0
    with hlfs.Client(servers.client_config) as writer, hlfs.Client(servers.client_config) as reader:
        for directory in DIRECTORIES:
            for index in range(10):
                previous_mtime = reader.stat(directory).st_mtime_ns
                writer.write_bytes(f"{directory}/new{index}", b"")
                unchanged_count += reader.stat(directory).st_mtime_ns == previous_mtime
    assert unchanged_count == 0
