"""Routing rules in a private network namespace cut off a server, also one whose clocks have stopped."""
import contextlib
import ctypes
import itertools
import os
import re
import subprocess
import time

import pytest

from fault_support import iterate_rounds, run_checked_load, skip_unless_command_succeeds
from local_cluster import HLFS_BINARY, wait_until
from mount_support import requires_fuse

pytestmark = requires_fuse

CLONE_NEWNET = 0x40000000
SERVER_USER_ID = 61234  # Lets a rule select the packets that one server sends.


def run_ip(*arguments):
    subprocess.run(["ip", *map(str, arguments)], check=True)


@pytest.fixture
def private_network():
    """Moves this thread, and so the processes that it starts, to a new network namespace."""
    skip_unless_command_succeeds("unshare", "--net", "ip", "rule", "add", "uidrange", "1-1", "blackhole")
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            run_ip("link", "set", "lo", "up")
            run_ip("rule", "add", "priority", 100, "table", "local")
            run_ip("rule", "del", "priority", 0)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@contextlib.contextmanager
def drop_packets(*selectors):
    for selector in selectors:
        run_ip("rule", "add", "priority", 10, *selector, "blackhole")
    try:
        yield
    finally:
        for _ in selectors:
            run_ip("rule", "del", "priority", 10)


def restart_with_own_user_id(cluster, server_id):
    user_id = SERVER_USER_ID + server_id
    cluster.kill_server(server_id)
    cluster.start_server(server_id, "setpriv", f"--reuid={user_id}", "--inh-caps=+dac_override",
                         "--ambient-caps=+dac_override")
    cluster.wait_until_healthy()
    assert os.stat(f"/proc/{cluster.get_server_pid(server_id)}/task").st_uid == user_id


class IsolatableLeader:
    """One of four servers that leads `shard` of the root. `followers` have its other replicas, `outsider` none."""

    def __init__(self, cluster):
        self.cluster = cluster
        for server_id in range(4):
            restart_with_own_user_id(cluster, server_id)
        self.ports = [server["address"].split(":")[1] for server in cluster.run_json("status")["servers"]]
        self.id = self.find_server_without_replica(0)  # The root directory stays available.
        ranges = cluster.run_json("layout", "/")["ranges"]
        self.shard = next(bucket_range["shard"] for bucket_range in ranges if bucket_range["server"] == self.id)
        self.outsider = self.find_server_without_replica(self.shard)
        self.followers = set(range(4)) - {self.id, self.outsider}
        wait_until(lambda: self.get_metric(self.id, f'hlfs_replica_leader{{shard="{self.shard}"}}'))

    def find_server_without_replica(self, shard):
        return next(server_id for server_id in range(4)
                    if not (self.cluster.get_data_directory(server_id) / "replicas" / str(shard)).exists())

    def get_metric(self, server_id, name_suffix):
        match = re.search(re.escape(name_suffix) + r" (\d+)", self.cluster.run("metrics", server_id).stdout)
        return int(match[1]) if match else 0

    def create_file_on(self, server_id, prefix):
        for path in (f"/{prefix}{index}" for index in itertools.count()):
            self.cluster.run("put", "-", path, input="content")
            if self.cluster.run_json("info", path)["hashed_server"] == server_id:
                return path
            self.cluster.run("rm", path)

    def start_command(self, *arguments):
        return subprocess.Popen([HLFS_BINARY, "--config", self.cluster.client_config, *arguments],
                                stdout=subprocess.PIPE, text=True)

    def disconnect_from(self, *peers):
        pairs = [pair for peer in peers for pair in ((self.id, peer), (peer, self.id))]
        return drop_packets(*(["uidrange", "{0}-{0}".format(SERVER_USER_ID + sender), "dport", self.ports[receiver]]
                              for sender, receiver in pairs))


def test_leader_with_stopped_clocks_gives_no_outdated_answer(private_network, pause_machine, start_cluster):
    cluster = start_cluster(4)
    leader = IsolatableLeader(cluster)
    old_path, new_path, removed_path = (leader.create_file_on(leader.id, name) for name in ("old", "new", "removed"))
    cluster.run("rm", new_path)
    with contextlib.ExitStack() as partition:
        with pause_machine(cluster.get_server_pid(leader.id)):
            partition.enter_context(leader.disconnect_from(*leader.followers))
            cluster.run("mv", old_path, new_path)
            cluster.run("rm", removed_path)
        # A new client first asks the preferred leader.
        commands = [leader.start_command(*arguments) for arguments in (
            ["get", old_path, "-"], ["get", new_path, "-"], ["ls", "/"], ["mkdir", removed_path])]
        outputs = [command.communicate(timeout=120)[0].split() for command in commands]
    assert [command.returncode == 0 for command in commands] == [False, True, True, True]
    assert outputs[1] == ["content"]
    assert set(outputs[2]) - {removed_path[1:]} == {new_path[1:]}


def poll_condition(predicate, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return bool(result)


def rename_with_paused_coordinator(cluster, leader, pause_machine):
    """Checks one rename. Returns whether its prepare arrived after the recovery had aborted it, and was refused."""
    def count_aborts():
        return sum(leader.get_metric(follower, '"transaction.recovery_aborted"}') for follower in leader.followers)

    def count_refusals():
        return leader.get_metric(leader.outsider, '"transaction.fenced_prepare_refused"}')

    old_path, new_path = leader.create_file_on(leader.outsider, "old"), leader.create_file_on(leader.id, "new")
    abort_count, refusal_count = count_aborts(), count_refusals()
    cluster.run("mv", new_path, old_path)  # `old_path` is now a pointer entry.
    with contextlib.ExitStack() as prepare_delay, contextlib.ExitStack() as partition:
        prepare_delay.enter_context(leader.disconnect_from(leader.outsider))
        rename = leader.start_command("mv", old_path, new_path)
        has_intent = poll_condition(
            lambda: leader.get_metric(leader.id, f'hlfs_shard_intents{{shard="{leader.shard}"}}'))
        with pause_machine(cluster.get_server_pid(leader.id), rename.pid):
            partition.enter_context(leader.disconnect_from(*leader.followers))
            is_aborted = has_intent and poll_condition(lambda: count_aborts() > abort_count)
            prepare_delay.close()
            is_refused = is_aborted and poll_condition(lambda: count_refusals() > refusal_count)
        assert rename.wait(120) == 0
    cluster.wait_until_healthy()
    assert cluster.run("ls", "/").stdout.split() == [new_path[1:]]
    cluster.wait_for_rebalance()
    cluster.run("fsck")
    cluster.run("rm", new_path)
    return is_refused


def test_coordinator_with_stopped_clocks_loses_no_rename(private_network, pause_machine, start_cluster):
    cluster = start_cluster(4)
    leader = IsolatableLeader(cluster)
    # If the prepare times out before the pause begins, it is never delivered.
    assert any(rename_with_paused_coordinator(cluster, leader, pause_machine) for _ in range(5))


def leads_own_shards(cluster, server_id):
    server = cluster.run_json("status")["servers"][server_id]
    return server["led_shard_count"] >= len(server["shards"])


def test_partition_causes_no_error(private_network, start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    restart_with_own_user_id(cluster, 0)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        ports = [server["address"].split(":")[1] for server in cluster.run_json("status")["servers"]]
        sender = ["uidrange", f"{SERVER_USER_ID}-{SERVER_USER_ID}"]
        partitions = {
            "server 0 reaches no peer, but clients and peers reach it": [[*sender, "dport", port] for port in ports],
            "server 0 reaches its peers, but nobody reaches it": [["dport", ports[0]]],
            "server 0 is isolated": [sender, ["dport", ports[0]]]}
        for _ in iterate_rounds():
            for description, selectors in partitions.items():
                print(description)
                wait_until(lambda: leads_own_shards(cluster, 0))
                with drop_packets(*selectors):
                    time.sleep(3)  # Longer than the leases of a leader and of a directory.
                    load.wait_for_progress()
                cluster.wait_until_healthy()
            # Both servers remain leaders, so the operations that need both of their shards wait for the end.
            with drop_packets([*sender, "dport", ports[1]]):
                time.sleep(3)
