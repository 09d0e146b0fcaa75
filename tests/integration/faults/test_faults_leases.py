"""Mounts hold directory leases while leaders change and while they are paused, under fault_support's load."""
import random
import signal
import subprocess
import sys
import time

from fault_support import count_events, iterate_rounds, run_checked_load
from local_cluster import import_hlfs, kill_process, pause_processes
from mount_support import requires_fuse
from test_library_process import get_environment

pytestmark = requires_fuse

# Prints a time before the leader's last contact with a majority, and exits without releasing the lease of /run.
ABANDON_LEASE = """
import hlfs, os, time
client = hlfs.Client()
print(time.monotonic(), flush=True)
client.utime("/run")
client.stat("/run/sample")
os._exit(0)
"""


def test_paused_mount_does_not_use_its_expired_leases(start_cluster, tmp_path):
    def pause_mount_and_check_counter():
        with pause_processes(cluster.get_mount_pid(random.randrange(2))):
            time.sleep(random.choice([0.03, 0.12, 0.3, 1.5, 2.5]))  # A lease lasts 2 s.
        time.sleep(0.3)
        return count_events(cluster, "lease.waited_out") >= expected_count

    cluster = start_cluster(4, 2)
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            expected_count = count_events(cluster, "lease.waited_out") + 10
            load.wait_until(pause_mount_and_check_counter)
        assert count_events(cluster, "lease.recalled") > 0


def test_new_leader_waits_for_the_leases_of_its_predecessor(start_cluster):
    cluster = start_cluster(3)
    with import_hlfs().Client(cluster.client_config) as client:
        client.makedirs("/run/sample")
        server_id = cluster.run_json("info", "/run")["data_server"]
        contact_time = float(subprocess.check_output([sys.executable, "-B", "-c", ABANDON_LEASE],
                                                     env=get_environment(cluster), timeout=120))
        cluster.kill_server(server_id)
        client.rename("/run", "/done")
        assert time.monotonic() - contact_time >= 1.75  # The duration of a lease. The election takes about 1 s.


def test_leases_stay_valid_across_restarts_under_load(start_cluster, tmp_path):
    """After SIGTERM the successor serves at once, and recalls the leases that its predecessor has exported."""
    cluster = start_cluster(4, 2)
    import_counts = []
    with run_checked_load(cluster, tmp_path) as load:
        load.start_rebalance(lambda: cluster.add_servers(2))
        for _ in iterate_rounds():
            for server_id, signal_number in enumerate([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL] * 2):
                kill_process(cluster.get_server_pid(server_id), signal_number)
                load.wait_for_progress()
                cluster.start_server(server_id)
                cluster.wait_until_healthy()
                # The next restart resets the counter of that server.
                import_counts.append(count_events(cluster, "lease.table_imported"))
        assert count_events(cluster, "transaction.committed_in_parallel") > 0
    assert any(import_counts)
