"""Four servers are restored from copies of a rolling restart, so their shards are from different times."""
import signal

import pytest

from local_cluster import import_hlfs
from separate_servers import SeparateServers
from test_restored_cluster import back_up_server, restore_server

hlfs = import_hlfs()
NAMES = sorted(map(str, range(100)))


def create_files(cluster, prefix):
    """Returns the ids of 400 new files, after checking that each has its own content."""
    paths = [f"/{prefix}{index // 10}/{index}" for index in range(400)]
    with hlfs.Client(cluster.client_config) as client:
        for index in range(40):
            client.mkdir(f"/{prefix}{index}")
        for path in paths:
            client.write_bytes(path, path.encode())
        assert [path for path in paths if client.read_bytes(path) != path.encode()] == []
        return {client.stat(path).st_ino for path in paths}


def back_up_in_turn(cluster, processes, change_files, stop_signal=signal.SIGKILL):
    """Calls `change_files` between the copies of servers 2 and 3."""
    for server_id, process in enumerate(processes):
        if server_id == 3:
            change_files()
            cluster.wait_for_rebalance()
        process.send_signal(stop_signal)
        process.wait()
        back_up_server(cluster, server_id)
        cluster.start_server(server_id)
        cluster.wait_until_healthy()


def restore_all_servers(cluster):
    for server_id in range(4):
        cluster.kill_server(server_id)
    for server_id in range(4):
        restore_server(cluster, server_id)


@pytest.mark.usefixtures("narrow_directories")
@pytest.mark.parametrize("is_snapshot, retains_copies", [(False, False), (True, False), (True, True)])
def test_restore_does_not_become_healthy_without_older_hard_links(tmp_path, is_snapshot, retains_copies):
    """A server that is short of space releases a moved file at once, so that the newest copies can both lack it."""
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        processes = cluster.create_cluster(["size=8g" if retains_copies else "size=256m"] * 4)
        cluster.run("mkdir", "/run", "/published")
        with hlfs.Client(cluster.client_config) as client:
            for name in NAMES:
                client.write_bytes(f"/run/{name}", name.encode() + b"x" * 100_000)
                client.link(f"/run/{name}", f"/published/{name}")
            file_ids = {name: client.stat(f"/published/{name}").st_ino for name in NAMES}
        cluster.wait_for_replication()  # A lagging copy would not show that the moves follow it.
        # The files move to the shards of their remaining names.
        back_up_in_turn(cluster, processes, lambda: cluster.run("rm", *(f"/run/{name}" for name in NAMES)),
                        signal.SIGKILL if is_snapshot else signal.SIGTERM)
        abandoned_ids = create_files(cluster, "abandoned")
        restore_all_servers(cluster)
        result = cluster.run("status", "--wait", 20, check=False)
        assert result.returncode != 0 and "hlfs cluster restore" in result.stdout + result.stderr
        cluster.run("cluster", "restore")
        cluster.wait_until_healthy()
        new_ids = create_files(cluster, "new")
        with hlfs.Client(cluster.client_config) as client:
            assert sorted(client.listdir("/published")) == NAMES
            for name in NAMES:
                assert client.read_bytes(f"/published/{name}") == name.encode() + b"x" * 100_000
                assert client.stat(f"/published/{name}").st_ino == file_ids[name]
            assert not new_ids & (abandoned_ids | set(file_ids.values()))
        cluster.wait_for_rebalance()
        cluster.run("fsck", "--verify-content")


@pytest.mark.wide_only
def test_restore_without_a_named_file_needs_consent(tmp_path):
    """The newest copy of a shard without server 3 predates its files, whose further names are on other shards."""
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        processes = cluster.create_cluster(["size=256m"] * 4)
        cluster.run("mkdir", "/run", "/published")

        def publish_files():
            with hlfs.Client(cluster.client_config) as client:
                for name in map(str, range(300)):
                    client.write_bytes(f"/run/{name}", name.encode())
                    client.link(f"/run/{name}", f"/published/{name}")

        back_up_in_turn(cluster, processes, publish_files)
        restore_all_servers(cluster)
        for command in (("cluster", "restore"), ("fsck", "--repair-names")):
            result = cluster.run(*command, check=False)
            assert result.returncode == 1 and "cluster restore --accept-data-loss" in result.stderr
            assert "path='/published/" in result.stdout
            assert "SHARD_AWAITS_REBUILD" in cluster.get_problem_codes()
        assert "path='/published/" in cluster.run("cluster", "restore", "--accept-data-loss").stdout
        cluster.wait_until_healthy()
        with hlfs.Client(cluster.client_config) as client:
            for name in client.listdir("/published"):
                assert client.read_bytes(f"/published/{name}") == name.encode()
        cluster.wait_for_rebalance()
        cluster.run("fsck")
