"""The placement of five voters in failure domains."""
import itertools
import time

import pytest

from availability_support import create_cluster_in_domains, limit_loopback_rate, start_servers_in_domains
from availability_support import wait_until_runs_accept_changes, write_runs
from known_issues import expect_failure
from local_cluster import pause_processes
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only


def get_voters_by_shard(cluster):
    return {shard["id"]: set(shard["voters"]) for shard in cluster.run_json("status")["shards"]}


def test_shards_serve_through_a_failed_domain_during_a_replica_move(tmp_path):
    with SeparateServers(tmp_path, 12) as cluster:
        create_cluster_in_domains(cluster, 12, 3, shards_per_server=8)
        write_runs(cluster, 512 << 10)
        with limit_loopback_rate("20mbit"):
            cluster.run("server", "remove", 0, 1, 2)
            time.sleep(4)
            server_ids = range(1, 12, 3)
            with pause_processes(*map(cluster.get_server_pid, server_ids)):
                for server_id in server_ids:
                    cluster.kill_server(server_id)
        wait_until_runs_accept_changes(cluster, 8)


def test_two_of_five_unequal_domains_have_no_majority_of_a_shard(tmp_path):
    with SeparateServers(tmp_path, 13) as cluster:
        create_cluster_in_domains(cluster, 13, 5, shards_per_server=2)
        assert [(shard_id, domains) for shard_id, voters in get_voters_by_shard(cluster).items()
                for domains in itertools.combinations(range(5), 2)
                if sum(voter % 5 in domains for voter in voters) > 2] == []


def test_join_in_new_domains_moves_no_existing_replica(tmp_path):
    with SeparateServers(tmp_path, 12) as cluster:
        create_cluster_in_domains(cluster, 8, 4)
        with expect_failure("join-in-new-domains-moves-replicas"):
            former_voters = get_voters_by_shard(cluster)
            cluster.run("cluster", "join", *start_servers_in_domains(cluster, {index: index for index in range(8, 12)}))
            cluster.wait_for_rebalance()
            voters = get_voters_by_shard(cluster)
            assert [shard_id for shard_id in former_voters if voters[shard_id] != former_voters[shard_id]] == []
