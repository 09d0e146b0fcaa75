"""The rebalance limit for a file that grows faster than it."""
import os
import time

from known_issues import expect_failure
from local_cluster import import_hlfs

hlfs = import_hlfs()

LIMIT_MIB_PER_SECOND = 4
BURST_MIB = 24  # One request of 16 MiB, and 2 s of the limit.


def test_move_of_a_growing_file_keeps_the_limit(start_cluster):
    cluster = start_cluster(3, shards_per_server=1)
    cluster.run("rebalance", "limit", LIMIT_MIB_PER_SECOND)
    data = os.urandom(1 << 20)
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/0", data * 48)
        with client.open("/0", "ab", buffering=0) as file:
            source_server = cluster.run_json("info", "/0")["hashed_server"]
            for index in range(1, 100):
                start_time = time.monotonic() + 10  # A move begins no earlier than 10 s after the rename.
                client.rename(f"/{index - 1}", f"/{index}")
                if cluster.run_json("info", f"/{index}")["hashed_server"] != source_server:
                    break
            time.sleep(12)
            for _ in range(96):
                file.write(data)
        cluster.wait_for_rebalance()
        elapsed_seconds = time.monotonic() - start_time
        size_mib = client.stat(f"/{index}").st_size >> 20
    assert size_mib == 144
    with expect_failure("growing-file-exceeds-rebalance-limit", is_intermittent=True):
        assert size_mib <= LIMIT_MIB_PER_SECOND * elapsed_seconds + BURST_MIB
