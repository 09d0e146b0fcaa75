"""Both servers of a cluster crash, and one never returns."""
import contextlib
import subprocess

from known_issues import expect_failure
from local_cluster import wait_until
from separate_servers import SeparateServers


def test_remedy_of_blocked_shard_restores_service(tmp_path):
    with SeparateServers(tmp_path, 2) as cluster:
        cluster.create_cluster(["size=256m"] * 2, create_options=("--shards-per-server", 1))
        cluster.run("put", "-", "/file", input="content")
        for server_id in range(2):
            cluster.kill_server(server_id)
        cluster.start_server(0)
        wait_until(lambda: "SHARD_BLOCKED" in cluster.run("status", check=False).stdout)
        result = None
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = cluster.run("cluster", "recover", 1, "--accept-data-loss", timeout=20)
        with expect_failure("two-server-recovery-times-out"):
            assert result is not None, "`cluster recover` has not finished within timeout=20 s"
        assert cluster.run("get", "/file", "-").stdout == "content"
