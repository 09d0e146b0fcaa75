"""A voter of five returns from its exclusion, and the two others that store its latest entries fail directly after."""
import contextlib
import json
import os
import signal
import time

import pytest

from availability_support import RUN_DIRECTORIES, create_cluster_in_domains, list_failed_paths
from availability_support import wait_until_runs_accept_changes, write_runs
from known_issues import expect_failure
from local_cluster import ClusterError, pause_processes, wait_until
from separate_servers import SeparateServers
from test_faults_network import SERVER_USER_ID, drop_packets, private_network, restart_with_own_user_id  # noqa: F401

pytestmark = pytest.mark.native_only

FAILING_SERVERS = (0, 2)
LAGGING_SERVERS = (1, 4)
EXCLUDED_SERVER = 3
DOCUMENTED_EXCLUSION_SECONDS = 10


@pytest.fixture
def cluster(tmp_path, private_network):  # noqa: F811
    with SeparateServers(tmp_path, 5) as cluster:
        create_cluster_in_domains(cluster, 5, 5, shards_per_server=2)
        write_runs(cluster, 0)
        yield cluster


def commit_beside_passive_voter(cluster, resume_stack, packet_selectors=()):
    """Kills FAILING_SERVERS as soon as one has committed its first entry as the successor of a lagging leader.

    LAGGING_SERVERS pause, and `packet_selectors` drop packets, from before that commit until `resume_stack` closes.
    On a loaded machine EXCLUDED_SERVER can be active again before the kill, and the shards then need no operator.
    """
    def count_leaderships():
        return sum(cluster.read_log(server_id).count("serving as the leader") for server_id in FAILING_SERVERS)

    failing_pids = [cluster.get_server_pid(server_id) for server_id in FAILING_SERVERS]
    with pause_processes(cluster.get_server_pid(EXCLUDED_SERVER)):
        time.sleep(DOCUMENTED_EXCLUSION_SECONDS)
        resume_stack.enter_context(pause_processes(*map(cluster.get_server_pid, LAGGING_SERVERS)))
        resume_stack.enter_context(drop_packets(*packet_selectors))
        leadership_count = count_leaderships()
    with contextlib.suppress(ClusterError):  # On a loaded machine LAGGING_SERVERS may have led no shard.
        wait_until(lambda: count_leaderships() > leadership_count, timeout=20, poll_seconds=0.002)
    for pid in failing_pids:
        os.kill(pid, signal.SIGSTOP)
    for server_id in FAILING_SERVERS:
        cluster.kill_server(server_id)


def test_three_intact_voters_serve_beside_two_failed_ones(cluster):
    for server_id in FAILING_SERVERS:
        restart_with_own_user_id(cluster, server_id)
    # Otherwise the sockets of the paused servers would receive the entries, also by a retransmission after the kill.
    selectors = [("uidrange", f"{SERVER_USER_ID + server_id}-{SERVER_USER_ID + server_id}")
                 for server_id in FAILING_SERVERS]
    ports = [cluster.addresses[server_id].rpartition(":")[2] for server_id in LAGGING_SERVERS]
    with contextlib.ExitStack() as drop_stack:
        with contextlib.ExitStack() as resume_stack:
            commit_beside_passive_voter(cluster, resume_stack, [("dport", port) for port in ports])
            drop_stack.enter_context(drop_packets(*selectors))
        with expect_failure("passive-voter-with-longest-log-blocks", is_intermittent=True):
            wait_until_runs_accept_changes(cluster, 10)


def test_two_empty_disks_beside_a_passive_voter_can_be_recovered(cluster):
    def is_serving():
        return json.loads(cluster.run("status", "--json", check=False).stdout or "{}").get("serving")

    def recover_lost_logs():
        return ("SHARD_LOGS_LOST" in cluster.get_problem_codes() and
                cluster.run("cluster", "recover", *FAILING_SERVERS, "--accept-data-loss", check=False).returncode == 0)

    with contextlib.ExitStack() as resume_stack:
        commit_beside_passive_voter(cluster, resume_stack)
        for server_id in LAGGING_SERVERS:
            cluster.kill_server(server_id)
    for server_id in FAILING_SERVERS:
        cluster.unmount_disk(server_id)
        cluster.mount_disk(server_id, "size=1g")
    for server_id in LAGGING_SERVERS + FAILING_SERVERS:
        cluster.start_server(server_id)
    wait_until(lambda: is_serving() or recover_lost_logs(), description="service, or a successful recovery")
    wait_until_runs_accept_changes(cluster, 60)
    assert list_failed_paths(cluster, RUN_DIRECTORIES, lambda client, path: client.stat(f"{path}/result")) == []
