"""The refusal to run without the data directory's disk does not depend on timing."""
import pytest

from local_cluster import wait_until
from separate_servers import SeparateServers


@pytest.fixture
def remounted_cluster(tmp_path):
    """Server 2 has just started on an empty disk, which covers its former data directory."""
    with SeparateServers(tmp_path, 3) as cluster:
        for server_id in range(3):
            cluster.start_server(server_id)
        cluster.run("cluster", "create", "--shards-per-server", 1,
                    *(f"{address},weight=1" for address in cluster.addresses))
        cluster.wait_until_healthy()
        cluster.kill_server(2)
        cluster.mount_disk(2)
        cluster.start_server(2)
        yield cluster


def assert_start_without_disk_fails(cluster, *wrapper_command):
    cluster.kill_server(2)
    cluster.unmount_disk(2)
    process = cluster.start_server(2, *wrapper_command)
    wait_until(lambda: process.poll() is not None, 30)
    assert process.returncode == 1 and "is not mounted" in cluster.read_log(2)


def test_disk_is_required_as_soon_as_a_shard_uses_it(remounted_cluster):
    wait_until((remounted_cluster.get_data_directory(2) / "replicas/0").exists)
    assert_start_without_disk_fails(remounted_cluster)


def test_map_that_arrives_during_a_slow_start_is_checked(remounted_cluster):
    directory = remounted_cluster.get_data_directory(2)
    remounted_cluster.wait_until_healthy()
    assert_start_without_disk_fails(
        remounted_cluster, "strace", "--daemonize", "--follow-forks", "--output=/dev/null", "--trace=openat",
        f"--trace-path={directory}/identity", "--trace-path=identity", "--inject=openat:delay_enter=1s")
