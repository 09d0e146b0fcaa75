"""An upload needs a full follower, because the third member is down."""
import errno
import os

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers
from test_full_and_unreadable_disks import fill_file_system

hlfs = import_hlfs()


def test_upload_beside_a_full_follower_and_a_dead_member_does_not_time_out(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=256m"] * 3, create_options=["--shards-per-server", 1])
        cluster.kill_server(2)
        wait_until(lambda: "REPLICA_EXCLUDED" in cluster.get_problem_codes())
        fill_file_system(cluster.get_data_directory(1))
        wait_until(lambda: "DISK_FULL" in cluster.get_problem_codes())
        error_number = None
        with hlfs.Client(cluster.client_config, timeout=15) as client:
            try:
                client.write_bytes("/file", os.urandom(1 << 20))
            except OSError as error:
                error_number = error.errno
        assert error_number in (None, errno.ENOSPC)
