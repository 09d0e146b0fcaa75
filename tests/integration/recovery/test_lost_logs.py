"""A shard does not continue from older rows by itself after a majority of its logs is lost."""
import shutil

import pytest

from fault_support import count_events
from local_cluster import import_hlfs, pause_processes, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()
SERVER_IDS = range(3)


def restart_servers(cluster, lost_log_ids=(), lost_disk_ids=()):
    """All servers stop before the first one exits, so that none is excluded."""
    with pause_processes(*map(cluster.get_server_pid, SERVER_IDS)):
        for server_id in SERVER_IDS:
            cluster.kill_server(server_id)
    for server_id in lost_log_ids:
        shutil.rmtree(cluster.get_data_directory(server_id) / "log")
    for server_id in lost_disk_ids:
        cluster.unmount_disk(server_id)
        cluster.mount_disk(server_id)
    for server_id in SERVER_IDS:
        cluster.start_server(server_id)


@pytest.fixture
def cluster(tmp_path):
    """Every replica has flushed rows, and /file is younger than those."""
    with SeparateServers(tmp_path / "cluster", len(SERVER_IDS)) as cluster:
        cluster.create_cluster(["size=256m"] * len(SERVER_IDS), create_options=("--shards-per-server", 1))
        replica_count = len(list(cluster.directory.glob("server/*/replicas/*")))
        wait_until(lambda: count_events(cluster, "replication.checkpoint_written") >= replica_count)
        cluster.run("put", "-", "/file", input="content")
        yield cluster


def test_one_lost_log_is_rebuilt(cluster):
    restart_servers(cluster, lost_log_ids=[0])
    cluster.wait_until_healthy()
    assert cluster.run("get", "/file", "-").stdout == "content"


@pytest.mark.parametrize("loss", ["lost_log_ids", "lost_disk_ids"])
def test_rebuilt_replica_counts_as_having_a_log(cluster, loss):
    """No client writes after a rebuild, so a replica may receive no entry after its snapshot."""
    for server_id in (1, 2):
        restart_servers(cluster, **{loss: [server_id]})
        cluster.wait_until_healthy()
        assert cluster.run("get", "/file", "-").stdout == "content"


@pytest.mark.parametrize("lost_log_ids", [(0, 1), (0, 1, 2)])
def test_lost_majority_of_logs_waits_for_the_operator(cluster, lost_log_ids):
    for server_ids in (lost_log_ids, ()):
        restart_servers(cluster, server_ids)
        wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes(), timeout=60)
        with pytest.raises(OSError) as raised, hlfs.Client(cluster.client_config, timeout=3) as client:
            client.stat("/file")
        assert not isinstance(raised.value, FileNotFoundError)
    cluster.run("cluster", "recover", *lost_log_ids, "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.run("put", "-", "/new", input="content")
    assert cluster.run("get", "/new", "-").stdout == "content"
