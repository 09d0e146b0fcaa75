"""The delay of writers by the listing of a directory with a slow holder."""
import concurrent.futures
import time

import pytest

from local_cluster import import_hlfs, pause_processes

hlfs = import_hlfs()


@pytest.mark.exclusive_processors
def test_listing_with_a_slow_holder_delays_writers_briefly(start_cluster):
    def list_repeatedly():
        while time.monotonic() < deadline:
            client.listdir("/")

    def measure_write_latency():
        latencies = []
        while time.monotonic() < deadline:
            for operation in (client.unlink, lambda name: client.symlink("target", name)):
                start_time = time.monotonic()
                operation(path)
                latencies.append(time.monotonic() - start_time)
        return max(latencies)

    cluster = start_cluster(4, shards_per_server=1)
    with hlfs.Client(cluster.client_config) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        for path in (f"/{index}" for index in range(100)):
            client.write_bytes(path, b"")
            if cluster.run_json("info", path)["hashed_server"] == 0:
                break
        deadline = time.monotonic() + 15
        lister, writer = executor.submit(list_repeatedly), executor.submit(measure_write_latency)
        while time.monotonic() < deadline:
            with pause_processes(cluster.get_server_pid(3)):
                time.sleep(0.6)
            time.sleep(0.001)
        lister.result()
        maximum_latency = writer.result()
    assert maximum_latency < 0.4  # 250 ms, and the write itself.
