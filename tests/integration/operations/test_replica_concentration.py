"""No server gets more replicas than its limit of open files permits."""
from local_cluster import wait_until
from separate_servers import SeparateServers

SHARD_OPTIONS = ("--shards-per-server", 4, "--voters", 3)


def start_servers(cluster, descriptor_limit):
    return [cluster.start_server(server_id, "prlimit", f"--nofile={descriptor_limit}")
            for server_id in range(len(cluster.addresses))]


def make_specifications(cluster, domains):
    return [f"{address},domain={domain},weight=100" for address, domain in zip(cluster.addresses, domains)]


def test_changes_that_concentrate_replicas_are_refused(tmp_path):
    with SeparateServers(tmp_path / "cluster", 6) as cluster:
        def assert_refused(*arguments):
            result = cluster.run(*arguments, check=False)
            assert result.returncode == 1 and "server 0: the server's limit of open files is 320" in result.stderr

        start_servers(cluster, 320)  # Sufficient for equal shares of five servers.
        assert_refused("cluster", "create", *make_specifications(cluster, "abbccc"), *SHARD_OPTIONS)
        cluster.run("cluster", "create", *make_specifications(cluster, "aabbcc"), *SHARD_OPTIONS)
        cluster.wait_until_healthy()
        assert_refused("server", "remove", 1)
        assert "limit of open files is 320" in cluster.run("cluster", "set", "--voters", 5, check=False).stderr
        assert_refused("server", "set", 1, "--domain", "b")
        assert_refused("server", "set", 1, "--weight", 1)
        cluster.run("server", "set", 1, "--weight", 101)
        cluster.wait_until_healthy()


def test_servers_survive_the_replacement_of_others(tmp_path):
    with SeparateServers(tmp_path / "cluster", 16) as cluster:
        servers = start_servers(cluster, 256)
        cluster.run("cluster", "create", *make_specifications(cluster, "aaaaabbbbbcccccc"), *SHARD_OPTIONS)
        cluster.wait_until_healthy()
        cluster.run("cluster", "set", "--replacement-timeout", 3)
        for server_id in range(1, 5):
            cluster.kill_server(server_id)
        wait_until(lambda: "SERVER_FAILED" in cluster.get_problem_codes())
        cluster.run("rebalance", "wait", "--timeout", 10, check=False)
        assert servers[0].poll() is None and cluster.read_log(0).count("Too many open files") == 0
