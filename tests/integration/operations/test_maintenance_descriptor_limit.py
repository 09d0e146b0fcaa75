"""The check of descriptor limits counts the moves that wait for the end of a maintenance."""
from local_cluster import wait_until
from separate_servers import SeparateServers
from test_replica_concentration import SHARD_OPTIONS, make_specifications, start_servers


def test_concentration_during_a_maintenance_is_refused(tmp_path):
    with SeparateServers(tmp_path / "cluster", 6) as cluster:
        start_servers(cluster, 320)
        cluster.run("cluster", "create", *make_specifications(cluster, "aabbcc"), *SHARD_OPTIONS)
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.run("server", "maintenance", "start", 0, check=False).returncode == 0)
        result = cluster.run("server", "set", 1, "--weight", 1, check=False)
        assert result.returncode == 1 and "server 0: the server's limit of open files is 320" in result.stderr
