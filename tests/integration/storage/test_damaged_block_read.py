"""A client reads a damaged block of a table file."""
import pytest

from availability_support import list_failed_paths
from test_damaged_state import find_largest_table_file, flip_bit, write_flushed_files


@pytest.mark.native_only
def test_read_of_a_damaged_block_stops_no_server(start_cluster):
    cluster = start_cluster(3, 0, 1)
    contents = write_flushed_files(cluster, 3)
    cluster.kill_server(0)
    flip_bit(find_largest_table_file(cluster, 0), 0.5)
    process = cluster.start_server(0)
    cluster.run("status", "--wait", 15, check=False)  # Server 0 regains the leadership of shard 0.
    failed_paths = list_failed_paths(cluster, contents, lambda client, path: client.read_bytes(path))
    assert (process.poll(), failed_paths) == (None, [])
    cluster.wait_until_healthy()
    assert process.poll() is None
