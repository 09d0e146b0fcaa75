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


@pytest.mark.usefixtures("narrow_directories")
@pytest.mark.parametrize("is_snapshot, retains_copies", [(False, False), (True, False), (True, True)])
def test_restore_does_not_become_healthy_without_older_hard_links(tmp_path, is_snapshot, retains_copies):
    """A server that is short of space releases a moved file at once, so that the newest copies can both lack it."""
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        processes = cluster.create_cluster(["size=8g" if retains_copies else "size=256m"] * 4)
        cluster.run("mkdir", "/run", "/published")
        with hlfs.Client(cluster.client_config) as client:
            for name in NAMES:
                client.write_bytes(f"/run/{name}", b"x" * 100_000)
                client.link(f"/run/{name}", f"/published/{name}")
            file_ids = {name: client.stat(f"/published/{name}").st_ino for name in NAMES}
        for server_id, process in enumerate(processes):
            if server_id == 3:  # The files move to the shards of their remaining names.
                cluster.run("rm", *(f"/run/{name}" for name in NAMES))
                cluster.wait_for_rebalance()
            process.send_signal(signal.SIGKILL if is_snapshot else signal.SIGTERM)
            process.wait()
            back_up_server(cluster, server_id)
            cluster.start_server(server_id)
            cluster.wait_until_healthy()
        abandoned_ids = create_files(cluster, "abandoned")
        for server_id in range(4):
            cluster.kill_server(server_id)
        for server_id in range(4):
            restore_server(cluster, server_id)
        result = cluster.run("status", "--wait", 20, check=False)
        assert result.returncode != 0 and "hlfs cluster restore" in result.stdout + result.stderr
        report = cluster.run("cluster", "restore").stdout
        cluster.wait_until_healthy()
        new_ids = create_files(cluster, "new")
        with hlfs.Client(cluster.client_config) as client:
            names = client.listdir("/published")
            missing_names = set(NAMES) - set(names)
            assert not (retains_copies and missing_names)
            assert [name for name in missing_names if hex(file_ids[name]) not in report] == []
            assert {client.read_bytes(f"/published/{name}") for name in names} == {b"x" * 100_000}
            assert not new_ids & (abandoned_ids | set(file_ids.values()))
        cluster.wait_for_rebalance()
        cluster.run("fsck")
