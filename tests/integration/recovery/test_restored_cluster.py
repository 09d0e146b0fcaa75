"""All servers are restored from a backup that predates a join or an upgrade, or that was taken in a rolling restart."""
import copy
import shutil
import tarfile
import time

import pytest

from format_fixture import SERVER_COUNT
from local_cluster import REPOSITORY, LocalCluster, wait_until
from monitoring_support import run_http_process, send_request
from separate_servers import SeparateServers


def test_running_dashboard_follows_a_restore(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 1))
        for server_id in range(3):
            cluster.kill_server(server_id)
        for server_id in range(3):
            shutil.copytree(cluster.get_data_directory(server_id), tmp_path / f"backup{server_id}")
        cluster.mount_disk(3)
        for server_id in range(4):
            cluster.start_server(server_id)
        cluster.run("cluster", "join", cluster.addresses[3])
        cluster.wait_for_rebalance()
        with run_http_process("--config", cluster.client_config, "dashboard", "--listen") as port:
            wait_until(lambda: "\nhlfs_cluster_healthy 1" in send_request(port, "/metrics")[1])
            for server_id in range(4):
                cluster.kill_server(server_id)
            wait_until(lambda: send_request(port, "/metrics")[0] == 503)
            for server_id in range(3):
                cluster.unmount_disk(server_id)
                cluster.mount_disk(server_id)
                shutil.copytree(tmp_path / f"backup{server_id}", cluster.get_data_directory(server_id),
                                dirs_exist_ok=True)
                cluster.start_server(server_id)
            cluster.run("cluster", "restore")
            cluster.wait_until_healthy()
            wait_until(lambda: "\nhlfs_cluster_healthy 1" in send_request(port, "/metrics")[1], timeout=30)


def test_running_dashboard_follows_a_restore_of_format_1(tmp_path):
    cluster, backup = LocalCluster(tmp_path / "cluster"), LocalCluster(tmp_path / "backup")
    with tarfile.open(REPOSITORY / "tests/fixtures/format-1.tar.xz") as archive:
        for target in (cluster, backup):
            archive.extractall(target.directory)
    try:
        cluster.start()
        with run_http_process("--config", cluster.client_config, "dashboard", "--listen") as port:
            cluster.wait_until_healthy()
            wait_until(lambda: "\nhlfs_cluster_healthy 1" in send_request(port, "/metrics")[1])
            cluster.stop()
            wait_until(lambda: send_request(port, "/metrics")[0] == 503)
            for server_id in range(SERVER_COUNT):
                shutil.rmtree(cluster.get_data_directory(server_id))
                shutil.copytree(backup.get_data_directory(server_id), cluster.get_data_directory(server_id))
            for server_id in range(SERVER_COUNT):
                cluster.start_server(server_id)
            cluster.run("cluster", "restore")
            cluster.wait_until_healthy()
            wait_until(lambda: "\nhlfs_cluster_healthy 1" in send_request(port, "/metrics")[1], timeout=30)
    finally:
        cluster.stop()


def back_up_server(cluster, server_id):
    shutil.copytree(cluster.get_data_directory(server_id), cluster.directory / f"backup{server_id}")


def restore_server(cluster, server_id):
    cluster.unmount_disk(server_id)
    cluster.mount_disk(server_id)
    shutil.copytree(cluster.directory / f"backup{server_id}", cluster.get_data_directory(server_id), dirs_exist_ok=True)
    cluster.start_server(server_id)


def restore_backup_before_join(cluster, removes_server=False):
    """Backs up servers 0-2, joins the others, restores the backup and writes /new. The other servers stay down."""
    cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 2))
    for server_id in range(3):
        cluster.kill_server(server_id)
    for server_id in range(3):
        back_up_server(cluster, server_id)
    for server_id in range(len(cluster.addresses)):
        if server_id >= 3:
            cluster.mount_disk(server_id)
        cluster.start_server(server_id)
    cluster.run("cluster", "join", *cluster.addresses[3:])
    cluster.wait_for_rebalance()
    if removes_server:
        cluster.kill_server(2)
        cluster.run("server", "remove", 2)
        cluster.wait_for_rebalance()
    for server_id in range(len(cluster.addresses)):
        cluster.kill_server(server_id)
    for server_id in range(3):
        restore_server(cluster, server_id)
    cluster.run("cluster", "restore")
    cluster.wait_until_healthy()
    cluster.run("put", "-", "/new", input="content")


def assert_restored_cluster_is_intact(cluster, listed_server_count=3):
    """The commands' configuration has the addresses of the first `listed_server_count` servers."""
    config = cluster.admin_config.read_text()
    for address in cluster.addresses[listed_server_count:]:
        config = config.replace(f"address = {address}\n", "")
    cluster = copy.copy(cluster)
    cluster.admin_config = cluster.directory / "restored.conf"
    cluster.admin_config.touch(0o600)
    cluster.admin_config.write_text(config)
    time.sleep(5)  # Several rounds of the repair of maps between peers.
    result = cluster.run("status", "--wait", 30, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert [server["id"] for server in cluster.run_json("status")["servers"]] == [0, 1, 2]
    assert cluster.run("get", "/new", "-").stdout == "content"


def test_restored_cluster_ignores_a_server_that_joined_after_the_backup(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        restore_backup_before_join(cluster)
        cluster.start_server(3)
        assert_restored_cluster_is_intact(cluster)
        for server_id in range(3):
            cluster.kill_server(server_id)
        cluster.start_server(0)
        time.sleep(3)  # Server 0 knows no leader, and only server 3 contacts it.
        for server_id in (1, 2):
            cluster.start_server(server_id)
        assert_restored_cluster_is_intact(cluster)


@pytest.mark.parametrize("server_count, removes_server", [(4, True), (6, False)])
def test_restored_cluster_ignores_a_later_replacement_or_group(tmp_path, server_count, removes_server):
    with SeparateServers(tmp_path / "cluster", server_count) as cluster:
        restore_backup_before_join(cluster, removes_server)
        for server_id in range(3, server_count):
            cluster.start_server(server_id)
        assert_restored_cluster_is_intact(cluster, listed_server_count=server_count)
        for server_id in range(3, server_count):
            assert "restored to a time before this server joined" in cluster.read_log(server_id)
        assert "abandoned" in cluster.run("cluster", "join", cluster.addresses[3], check=False).stderr


@pytest.mark.parametrize("server_order", [(0, 1, 2), (2, 1, 0)])
def test_restore_of_copies_from_a_rolling_restart_serves_the_newest_copy(tmp_path, server_order):
    with SeparateServers(tmp_path / "cluster", 3) as cluster:
        processes = cluster.create_cluster(["size=256m"] * 3, create_options=("--shards-per-server", 2))
        for server_id in server_order:
            cluster.run("put", "-", f"/file{server_id}", input=str(server_id) * 100_000)
            processes[server_id].terminate()
            processes[server_id].wait()
            back_up_server(cluster, server_id)
            cluster.start_server(server_id)
            cluster.wait_until_healthy()
        for server_id in range(3):
            cluster.kill_server(server_id)
        for server_id in range(3):
            restore_server(cluster, server_id)
        cluster.run("cluster", "restore")
        cluster.run("status", "--wait", 45)
        for server_id in range(3):
            assert cluster.run("get", f"/file{server_id}", "-").stdout == str(server_id) * 100_000
        cluster.run("fsck")


def test_restored_cluster_ignores_a_removed_server_that_missed_the_restore(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        cluster.create_cluster(["size=256m"] * 4, create_options=("--shards-per-server", 2))
        for action in (cluster.kill_server, lambda server_id: back_up_server(cluster, server_id), cluster.start_server):
            for server_id in range(4):
                action(server_id)
        cluster.wait_until_healthy()
        for action in ["start", "end"] * 20:  # The abandoned history gets the higher map version.
            cluster.run("server", "maintenance", action, 0)
        for server_id in range(4):
            cluster.kill_server(server_id)
        for server_id in range(3):
            restore_server(cluster, server_id)
        assert "server 3 may have the newest copy" in cluster.run("cluster", "restore", check=False).stderr
        cluster.run("cluster", "restore", "--accept-data-loss")
        cluster.run("server", "remove", 3)
        cluster.wait_for_rebalance()
        cluster.run("put", "-", "/new", input="content")
        cluster.start_server(3)
        time.sleep(10)
        assert_restored_cluster_is_intact(cluster, listed_server_count=4)
