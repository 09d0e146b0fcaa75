"""All servers are restored from a backup that predates a join or an upgrade."""
import shutil
import tarfile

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
            cluster.wait_until_healthy()
            wait_until(lambda: "\nhlfs_cluster_healthy 1" in send_request(port, "/metrics")[1], timeout=30)
    finally:
        cluster.stop()
