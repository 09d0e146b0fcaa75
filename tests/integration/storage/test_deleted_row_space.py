"""On a full disk, deleted rows return their space."""
import contextlib
import errno
import itertools
import os
import re
import shutil

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()

ROW_CONTENT_BYTES = 16 << 10


def count_marked_files_in_tables(directory):
    """Returns the number of distinct markers in the table files. Random content is stored without compression."""
    while True:
        with contextlib.suppress(FileNotFoundError):  # A compaction has replaced a listed file.
            paths = list(directory.rglob("*.sst*"))
            return len({marker for path in paths for marker in re.findall(rb"marker \d+;", path.read_bytes())})


def test_deleted_small_files_return_their_space(tmp_path):
    with SeparateServers(tmp_path, 1) as cluster:
        cluster.create_cluster(["size=600m"])
        directory = cluster.get_data_directory(0)

        def fill_disk(free_mib):
            with open(directory / "filler", "ab") as filler:
                filler.write(bytes(max(0, shutil.disk_usage(directory).free - (free_mib << 20))))

        def fill_disk_and_count_files():
            fill_disk(free_mib=55)  # The reserve is 60 MiB.
            return count_marked_files_in_tables(directory)

        with hlfs.Client(cluster.client_config) as client:
            for index in range(3):
                client.mkdir(f"/{index}")
            for index in range(9000):
                marker = b"" if index % 3 else b"marker %d;" % index
                client.write_bytes(f"/{index % 3}/{index}", marker + os.urandom(ROW_CONTENT_BYTES - len(marker)))
            fill_disk(free_mib=80)
            with pytest.raises(OSError) as raised:
                for index in itertools.count(9000):
                    client.write_bytes(f"/1/{index}", os.urandom(ROW_CONTENT_BYTES))
            assert raised.value.errno == errno.ENOSPC
            wait_until(lambda: fill_disk_and_count_files() > 2900)
            client.rmtree("/0")
            # The free space alone proves nothing: the log and running compactions return some without any deletion.
            wait_until(lambda: count_marked_files_in_tables(directory) < 1000)
            wait_until(lambda: cluster.run_json("status")["servers"][0]["available_bytes"] > 20 << 20, timeout=90)
            client.write_bytes("/new", bytes(1 << 20))
