"""A server starts with a new data disk while one of its blob disks is not mounted."""
import shutil
import subprocess

from known_issues import expect_failure
from local_cluster import wait_until
from separate_servers import SeparateServers
from test_faults_blob_disks import get_disk_failures, mount_tmpfs, restart_with_blob_directories


def test_unmounted_blob_directory_stays_unused_beside_an_empty_data_directory(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        for server_id in range(3):
            cluster.start_server(server_id)
        cluster.run("cluster", "create", "--shards-per-server", 1,
                    *(f"{address},weight=1" for address in cluster.addresses))
        directories = [tmp_path / "mounted", tmp_path / "unmounted"]
        for directory in directories:
            mount_tmpfs(cluster, directory, "size=64m")
        restart_with_blob_directories(cluster, 2, directories)
        cluster.kill_server(2)
        subprocess.run(["umount", "--lazy", directories[1]], check=True, timeout=60)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_server(2)
        wait_until(lambda: (directories[1] / "identity").exists() or "is not mounted" in get_disk_failures(cluster))
        with expect_failure("empty-data-directory-uses-unmounted-disk"):
            assert not list(directories[1].iterdir())
