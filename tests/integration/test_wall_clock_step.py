"""The order of file times while the wall clocks of the servers step."""
import pathlib
import struct
import time

import pytest

from known_issues import expect_failure
from local_cluster import HLFS_BINARY, import_hlfs

hlfs = import_hlfs()

PRELOAD_LIBRARY = pathlib.Path(HLFS_BINARY).with_name("libwall_clock_offset.so")


@pytest.mark.native_only
def test_unrelated_writes_stay_ordered_after_a_step(start_cluster, tmp_path, monkeypatch):
    offset_path = tmp_path / "offset"
    offset_path.write_bytes(struct.pack("q", 0))
    monkeypatch.setenv("HLFS_WALL_CLOCK_OFFSET_FILE", str(offset_path))
    monkeypatch.setenv("LD_PRELOAD", str(PRELOAD_LIBRARY), prepend=":")
    cluster = start_cluster(3, shards_per_server=1)
    with hlfs.Client(cluster.client_config) as first, hlfs.Client(cluster.client_config) as second:
        paths = {}
        for path in (f"/{index}" for index in range(100)):
            first.write_bytes(path, b"x")
            paths[cluster.run_json("info", path)["hashed_server"]] = path
            if len(paths) == 3:
                break
        times = []
        for offset_seconds in (0, 30):
            with open(offset_path, "r+b") as file:
                file.write(struct.pack("q", offset_seconds))
            for _ in range(100):
                for client, path in ((first, paths[1]), (second, paths[2])):
                    client.write_bytes(path, b"x")
                    times.append(client.stat(path).st_mtime_ns)
                    time.sleep(0.01)
    assert times[-1] - times[0] > 30 * 10**9
    with expect_failure("clock-step-reverses-mtime"):
        assert min(later - earlier for earlier, later in zip(times, times[1:])) > 0
