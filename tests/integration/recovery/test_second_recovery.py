"""One of three servers returns after an outage, during which another one was lost."""
import contextlib
import subprocess
import time

from known_issues import expect_failure
from separate_servers import SeparateServers


def test_two_of_three_servers_serve_after_a_recovery(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        cluster.run("put", "-", "/file", input="content")
        cluster.kill_server(2)
        cluster.run("cluster", "recover", 2, "--accept-data-loss")
        time.sleep(7)  # Every group removes server 2.
        cluster.kill_server(0)
        cluster.start_server(2)
        time.sleep(3)
        result = None
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run("cluster", "recover", 0, "--accept-data-loss", check=False, timeout=30)
            result = cluster.run("get", "/file", "-", check=False, timeout=30)
        with expect_failure("second-recovery-times-out", is_intermittent=True):
            assert result is not None and result.stdout == "content"
