"""A shard does not continue from older rows by itself after a majority of its logs is lost."""
import json
import os
import shutil

import pytest

from fault_support import count_events
from known_issues import expect_failure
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


def wait_for_first_flushes(cluster):
    replica_count = len(list(cluster.directory.glob("server/*/replicas/*")))
    wait_until(lambda: count_events(cluster, "replication.checkpoint_written") >= replica_count)


@pytest.fixture
def cluster(tmp_path):
    """Every replica has flushed rows, and /file is younger than those."""
    with SeparateServers(tmp_path / "cluster", len(SERVER_IDS)) as cluster:
        cluster.create_cluster(["size=256m"] * len(SERVER_IDS), create_options=("--shards-per-server", 1))
        wait_for_first_flushes(cluster)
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


def is_serving(cluster):
    result = cluster.run("status", "--json", check=False)
    return result.returncode == 0 and json.loads(result.stdout)["serving"]


def test_single_server_notices_damage_to_its_last_batch(start_cluster):
    cluster = start_cluster(1, 0, 1)
    cluster.wait_for_rebalance()
    wait_for_first_flushes(cluster)  # Only flushed rows tell the server that it has no peer.
    content = os.urandom(64)
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/file", content)
        cluster.kill_server(0)
    for path in cluster.get_data_directory(0).glob("log/*.segment"):
        path.write_bytes(path.read_bytes().replace(content, bytes([content[0] ^ 1]) + content[1:]))
    process = cluster.start_server(0)
    wait_until(lambda: process.poll() is not None or is_serving(cluster)
               or "RESTORE_REQUIRED" in cluster.get_problem_codes())
    if is_serving(cluster):  # A flush has released that batch.
        assert cluster.run("ls", "/").stdout.split() == ["file"]


@pytest.mark.native_only
def test_reset_log_gives_no_wrong_answer_before_the_repair(start_cluster):
    cluster = start_cluster(1)
    cluster.wait_for_rebalance()
    wait_for_first_flushes(cluster)
    with hlfs.Client(cluster.client_config) as client:
        client.write_bytes("/reference", b"ACGT")
        for index in range(16):
            client.link("/reference", f"/link{index}")
        for _ in range(600):  # Only the file's home fills its write buffer, and flushes.
            client.setxattr("/reference", "user.filler", os.urandom(60_000))
    cluster.kill_server(0)
    directory = cluster.get_data_directory(0) / "log"
    shutil.rmtree(directory)
    directory.mkdir()
    (directory / "reset").touch()
    cluster.start_server(0)
    wait_until(lambda: not (directory / "reset").exists())
    cluster.kill_server(0)
    cluster.start_server(0)
    with pytest.raises(OSError) as raised, hlfs.Client(cluster.client_config, timeout=3) as client:
        client.listdir("/")
    assert not isinstance(raised.value, FileNotFoundError)
    wait_until(lambda: "SHARD_AWAITS_REBUILD" in cluster.get_problem_codes())
    cluster.run("fsck", "--repair-names", "--timeout", 60)
    with hlfs.Client(cluster.client_config) as client:
        assert len(client.listdir("/")) == (client.stat("/reference").st_nlink if client.exists("/reference") else 0)


def test_copies_from_just_before_a_crash_do_not_serve_without_a_restore(machines, tmp_path):
    machines.create_cluster(*SERVER_IDS)
    machines.wait_for_rebalance()
    with hlfs.Client(machines.write_config(*SERVER_IDS)) as client:
        client.write_bytes("/old", b"content")
        with pause_processes(*(process.pid for process in machines.processes.values())):
            shutil.copytree(machines.directory / "server", tmp_path / "copies")
        client.write_bytes("/new", b"content")
        machines.kill_machines(*SERVER_IDS)
    shutil.rmtree(machines.directory / "server")
    shutil.copytree(tmp_path / "copies", machines.directory / "server")
    machines.start_machines(*SERVER_IDS)
    wait_until(lambda: is_serving(machines) or "RESTORE_REQUIRED" in machines.get_problem_codes())
    with expect_failure("recent-copy-passes-as-restart", is_intermittent=True):
        assert "RESTORE_REQUIRED" in machines.get_problem_codes() or not is_serving(machines)
