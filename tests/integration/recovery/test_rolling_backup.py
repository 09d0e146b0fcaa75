"""Four servers are restored from copies of a rolling restart, so their shards are from different times."""
import contextlib
import signal

import pytest

from known_issues import expect_failure
from local_cluster import import_hlfs
from separate_servers import SeparateServers
from test_restored_cluster import back_up_server, restore_server

hlfs = import_hlfs()
NAMES = sorted(map(str, range(100)))


@pytest.mark.usefixtures("narrow_directories")
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_restore_does_not_become_healthy_without_older_hard_links(tmp_path, is_snapshot):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        processes = cluster.create_cluster(["size=256m"] * 4)
        cluster.run("mkdir", "/run", "/published")
        with hlfs.Client(cluster.client_config) as client:
            for name in NAMES:
                client.write_bytes(f"/run/{name}", b"x" * 100_000)
                client.link(f"/run/{name}", f"/published/{name}")
        for server_id, process in enumerate(processes):
            if server_id == 3:  # The files move to the shards of their remaining names.
                cluster.run("rm", *(f"/run/{name}" for name in NAMES))
                cluster.wait_for_rebalance()
            process.send_signal(signal.SIGKILL if is_snapshot else signal.SIGTERM)
            process.wait()
            back_up_server(cluster, server_id)
            cluster.start_server(server_id)
            cluster.wait_until_healthy()
        for server_id in range(4):
            cluster.kill_server(server_id)
        for server_id in range(4):
            restore_server(cluster, server_id)
        if cluster.run("status", "--wait", 20, check=False).returncode == 0:
            with expect_failure("staggered-copies-serve-without-consent",
                                is_intermittent=True) if is_snapshot else contextlib.nullcontext():
                cluster.run("fsck", "--repair-names", "--timeout", 30)
                with hlfs.Client(cluster.client_config) as client:
                    assert sorted(client.listdir("/published")) == NAMES
