"""A blob holder has failed for good, and one blob is damaged on both other holders."""
import pytest

from availability_support import create_cluster_in_domains
from known_issues import expect_failure
from separate_servers import SeparateServers
from test_damaged_state import flip_bit


@pytest.mark.native_only
def test_lost_blob_does_not_block_the_removal_of_a_dead_server(tmp_path):
    with SeparateServers(tmp_path, 6) as cluster:
        create_cluster_in_domains(cluster, 6, 6)
        with expect_failure("lost-blob-blocks-replacement", is_intermittent=True):
            cluster.run("put", "-", "/lost", input="x" * 100_000)
            cluster.wait_for_replication()
            shard_id = cluster.run_json("info", "/lost")["data_shard"]
            *surviving_ids, dead_id = cluster.run_json("status")["shards"][shard_id]["blob_holders"]
            cluster.kill_server(dead_id)
            for server_id in surviving_ids:
                for path in cluster.get_data_directory(server_id).glob(f"replicas/{shard_id}/blobs/??/*"):
                    flip_bit(path, 0.5)
            cluster.run("server", "remove", dead_id)
            result = cluster.run("rebalance", "wait", "--timeout", 25, check=False)
            assert result.returncode == 0, cluster.run_json("status")["problems"]
