"""Routing rules in a private network namespace cut off a server during a rebalance, under fault_support's load."""
import contextlib
import ctypes
import os
import subprocess
import time

import pytest

from fault_support import iterate_rounds, run_checked_load, skip_unless_command_succeeds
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


def test_partition_causes_no_error(private_network, start_cluster, tmp_path):
    cluster = start_cluster(4, 2)
    cluster.kill_server(0)
    cluster.start_server(0, "setpriv", f"--reuid={SERVER_USER_ID}", "--inh-caps=+dac_override",
                         "--ambient-caps=+dac_override")
    cluster.wait_until_healthy()
    assert os.stat(f"/proc/{cluster.get_server_pid(0)}/task").st_uid == SERVER_USER_ID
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
                with drop_packets(*selectors):
                    time.sleep(3)  # Longer than the leases of a leader and of a directory.
                    load.wait_for_progress()
                cluster.wait_until_healthy()
            # Both servers remain leaders, so the operations that need both of their shards wait for the end.
            with drop_packets([*sender, "dport", ports[1]]):
                time.sleep(3)
