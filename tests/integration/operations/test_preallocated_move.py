"""A preallocated file moves while a writer fills it faster than the rebalance limit."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import import_hlfs

hlfs = import_hlfs()

MEBIBYTE = 1 << 20
WRITE_MIB_PER_SECOND = 6
WRITE_SECONDS = 90


def test_move_finishes_under_sequential_writes(start_cluster):
    cluster = start_cluster(3, shards_per_server=1)
    cluster.run("rebalance", "limit", 4)
    data = os.urandom(MEBIBYTE)
    with hlfs.Client(cluster.client_config) as client, hlfs.file.QueuedFile(client.open("/0", "wb").detach()) as file:
        file.truncate(100 << 30)
        file.write(data * 96)
        source_server = cluster.run_json("info", "/0")["hashed_server"]
        for index in range(1, 100):
            client.rename(f"/{index - 1}", f"/{index}")
            if cluster.run_json("info", f"/{index}")["hashed_server"] != source_server:
                break
        rebalance = ThreadPoolExecutor().submit(cluster.run, "rebalance", "wait", "--timeout", WRITE_SECONDS,
                                                check=False)
        while not rebalance.done():
            file.write(data)
            time.sleep(1 / WRITE_MIB_PER_SECOND)
        assert rebalance.result().returncode == 0, rebalance.result().stderr
