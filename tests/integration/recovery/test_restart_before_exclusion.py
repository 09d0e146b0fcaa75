"""A server restarts while another member is down and has not been excluded."""
import contextlib
import subprocess

from known_issues import expect_failure
from local_cluster import pause_processes


def test_majority_serves_after_a_crash_of_all_servers(start_cluster):
    cluster = start_cluster(3, shards_per_server=1)
    cluster.run("mkdir", "/result")
    cluster.wait_until_healthy()
    with pause_processes(*map(cluster.get_server_pid, range(3))):
        for server_id in range(3):
            cluster.kill_server(server_id)
    for server_id in range(2):
        cluster.start_server(server_id)
    names = None
    with contextlib.suppress(subprocess.TimeoutExpired):
        names = cluster.run("ls", "/", timeout=8, check=False).stdout.split()
    cluster.start_server(2)
    cluster.wait_until_healthy()
    assert cluster.run("ls", "/").stdout.split() == ["result"]
    with expect_failure("restart-before-exclusion-blocks"):
        assert names == ["result"]
