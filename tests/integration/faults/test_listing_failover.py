"""A listing that is being read while its directory changes and a server fails."""
import concurrent.futures
import subprocess

from known_issues import expect_failure
from local_cluster import HLFS_BINARY, import_hlfs

hlfs = import_hlfs()

FILE_COUNT = 7500  # More than two pages on each shard.


def test_large_listing_survives_a_failover(start_cluster):
    cluster = start_cluster(3, shards_per_server=1)
    names = [f"{index:0100}" for index in range(FILE_COUNT)]
    with hlfs.Client(str(cluster.client_config)) as client, concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda name: client.write_bytes("/" + name, b""), names))
        with subprocess.Popen([HLFS_BINARY, "--config", cluster.client_config, "ls", "-U", "/"], text=True,
                              stdout=subprocess.PIPE) as process:
            output = process.stdout.readline()
            for index in range(40):
                client.write_bytes(f"/new-{index}", b"")
            cluster.kill_server(1)
            output += process.stdout.read()
    listed_names = sorted(output.split())
    assert process.returncode != 0 or listed_names == names
    with expect_failure("listing-fails-after-failover", is_intermittent=True):
        assert len(listed_names) == FILE_COUNT
