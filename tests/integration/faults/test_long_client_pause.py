"""A client whose clocks stopped for longer than the lifetime of its request records must not use its old leases."""
import os
import pathlib
import struct
import subprocess
import sys
import time

import pytest

from fault_support import count_events
from local_cluster import import_hlfs, pause_processes

hlfs = import_hlfs()

RECORD_LIFETIME_SECONDS = 1210
SERVER_COUNT = 3
WORKER_SOURCE = """
import sys, hlfs
client = hlfs.Client(sys.argv[1])
for _ in range(3):  # Each chmod ends the lease. The last one follows a reply of the file's home, its clock witness.
    client.chmod("/run", 0o755)
    client.stat("/run/result")
print(flush=True)
sys.stdin.readline()
client.unlink("/run/result")
"""


def expire_client_records(cluster):
    pids = [cluster.get_server_pid(server_id) for server_id in range(SERVER_COUNT)]
    with pause_processes(*pids):
        for pid in pids:
            with open(pathlib.Path(os.environ["HLFS_LOST_TIME_DIRECTORY"], str(pid)), "r+b") as file:
                file.write(struct.pack("q", -RECORD_LIFETIME_SECONDS * 10**9))
    time.sleep(2)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("expires_records", [False, True], ids=["short_pause", "long_pause"])
@pytest.mark.parametrize("interface", ["library", "mount"])
def test_unlink_after_a_pause_spares_the_renamed_directory(pause_machine, narrow_directories, start_cluster, interface,
                                                           expires_records):
    cluster = start_cluster(SERVER_COUNT, int(interface == "mount"))
    cluster.run("mkdir", "/run")
    cluster.run("put", "-", "/run/result", input="published")
    if interface == "library":
        environment = {**os.environ, "PYTHONPATH": str(pathlib.Path(hlfs.__file__).parents[1])}
        worker = subprocess.Popen([sys.executable, "-c", WORKER_SOURCE, cluster.client_config], env=environment,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        worker.stdout.readline()
        client_pid = worker.pid
    else:
        mount = cluster.get_mount(0)
        for _ in range(3):
            (mount / "run").chmod(0o755)
            (mount / "run/result").stat()
        client_pid = cluster.get_mount_pid(0)

    with pause_machine(client_pid):
        # A paused machine receives no lease recall, but the socket of a stopped process would buffer it.
        for server_id in range(SERVER_COUNT):
            cluster.kill_server(server_id)
            cluster.start_server(server_id)
        cluster.wait_until_healthy()
        cluster.run("mv", "/run", "/published")
        cluster.run("mkdir", "/run")
        cluster.run("put", "-", "/run/result", input="scratch")
        if expires_records:
            expire_client_records(cluster)
            assert count_events(cluster, "client_record.expired") > 0
    time.sleep(0.05)
    if interface == "library":
        worker.communicate(b"\n", timeout=60)
        assert worker.returncode == 0
    else:
        (mount / "run/result").unlink()

    names = {path: cluster.run("ls", path).stdout.split() for path in ("/published", "/run")}
    assert names == {"/published": ["result"], "/run": []}
