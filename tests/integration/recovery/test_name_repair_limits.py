"""Lost changes of names that `cluster recover` must repair."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

hlfs = import_hlfs()
TIMEOUT = ("--timeout", 60)


@pytest.fixture
def servers(tmp_path):
    with SeparateServers(tmp_path / "cluster", 4) as cluster:
        for server_id in range(4):
            cluster.start_server(server_id)
        cluster.run("cluster", "create", *cluster.addresses, "--shards-per-server", 1)
        cluster.wait_until_healthy()
        cluster.wait_for_rebalance()
        yield cluster


@contextlib.contextmanager
def lose_operations(cluster, misplaced_count=0):
    """Two of four shards lose the operations of the context, which begins with a paused rebalance.

    `misplaced_count` is the number of moves that the caller has queued while the rebalance was paused.
    """
    if misplaced_count == 0:
        cluster.wait_for_rebalance()
    cluster.run("rebalance", "pause")

    def is_settled():
        report = json.loads(cluster.run("fsck", "--json", "--compare-replicas", *TIMEOUT, check=False).stdout)
        assert report["violation_count"] == 0
        assert report["misplaced_count"] == misplaced_count
        return not report["uncompared_replica_count"] and not any(report["pending"].values())

    wait_until(is_settled)
    cluster.kill_server(2)
    with hlfs.Client(cluster.client_config) as client:
        yield client
    wait_until(lambda: not any(
        json.loads(cluster.run("fsck", "--json", *TIMEOUT, check=False).stdout)["pending"].values()))
    for server_id in (0, 1):
        cluster.kill_server(server_id)
        shutil.rmtree(cluster.get_data_directory(server_id))
    for server_id in range(3):
        cluster.start_server(server_id)
    wait_until(lambda: "SHARD_LOGS_LOST" in cluster.get_problem_codes())
    cluster.run("cluster", "recover", 0, 1, "--accept-data-loss")
    cluster.run("rebalance", "resume")


def read_report(cluster):
    return json.loads(cluster.run("fsck", "--json", *TIMEOUT, check=False).stdout)


def check_repair(cluster):
    """Requires that the recovery has left no violation."""
    result = cluster.run("fsck", "--repair-names", *TIMEOUT, check=False)
    assert result.returncode == 0 and ": done" not in result.stdout, result.stdout + result.stderr


def test_repeated_link_keeps_the_link_count(servers):
    with hlfs.Client(servers.client_config) as client:
        for index in range(20):
            client.write_bytes(f"/reference{index}", b"content")
    with lose_operations(servers) as client:
        for index in range(20):
            client.link(f"/reference{index}", f"/link{index}")
    with hlfs.Client(servers.client_config) as client:
        names = client.listdir("/")
        for index in range(20):
            if f"link{index}" not in names:
                client.link(f"/reference{index}", f"/link{index}")
        link_counts = [client.stat(f"/reference{index}").st_nlink for index in range(20)]
    assert max(link_counts) == 2
    check_repair(servers)


def test_lost_unlinks_of_moved_files_are_repaired(servers):
    with hlfs.Client(servers.client_config) as client:
        for index in range(20):
            client.write_bytes(f"/scratch{index}", b"content")
            client.rename(f"/scratch{index}", f"/old{index}")
    with lose_operations(servers) as client:
        for index in range(20):
            client.unlink(f"/old{index}")
    file_count = read_report(servers)["file_count"]
    assert file_count > 0
    check_repair(servers)
    with hlfs.Client(servers.client_config) as client:
        assert [client.read_bytes(f"/{name}") for name in client.listdir("/")] == [b"content"] * file_count


def test_lost_exchanges_of_names_are_repaired(servers):
    with hlfs.Client(servers.client_config) as client:
        for name in (f"{prefix}{index}" for index in range(24) for prefix in "ab"):
            client.write_bytes(f"/reference-{name}", name.encode())
            client.link(f"/reference-{name}", f"/{name}")
    with lose_operations(servers) as client:
        for index in range(24):
            for source, target in ("ac", "ba", "cb"):
                client.rename(f"/{source}{index}", f"/{target}{index}")
    check_repair(servers)
    with hlfs.Client(servers.client_config) as client:
        names = client.listdir("/")
        paths = [f"/{name}" for name in names if name != "lost+found"]
        if "lost+found" in names:
            paths += [f"/lost+found/{name}" for name in client.listdir("/lost+found")]
        assert [client.stat(path).st_nlink for path in paths] == [2] * 96
        expected_contents = [f"{prefix}{index}".encode() for index in range(24) for prefix in "aabb"]
        assert sorted(client.read_bytes(path) for path in paths) == sorted(expected_contents)


def test_lost_moves_are_repaired(servers):
    with hlfs.Client(servers.client_config) as client:
        for index in range(40):
            client.write_bytes(f"/scratch{index}", f"{index}".encode())
        servers.run("rebalance", "pause")
        for index in range(40):
            client.rename(f"/scratch{index}", f"/final{index}")
    misplaced_count = read_report(servers)["misplaced_count"]
    assert misplaced_count > 0
    with lose_operations(servers, misplaced_count):
        servers.run("rebalance", "resume")
        servers.wait_for_rebalance()
    report = read_report(servers)
    check_repair(servers)
    with hlfs.Client(servers.client_config) as client:
        names = client.listdir("/")
        assert len(names) == report["file_count"] > 0
        assert all(client.read_bytes(f"/{name}").decode() == name.removeprefix("final") for name in names)
    servers.wait_for_rebalance()


def test_lost_repeated_moves_are_repaired(servers):
    """Each inode of a file has a name row without an entry."""
    def move_files():
        servers.run("rebalance", "resume")
        servers.wait_for_rebalance()
        servers.run("rebalance", "pause")

    indexes = range(80)
    with hlfs.Client(servers.client_config) as client:
        for index in indexes:
            client.write_bytes(f"/old{index}", b"content")
            client.link(f"/old{index}", f"/runa{index}")
    with lose_operations(servers) as client:
        for index in indexes:
            client.unlink(f"/runa{index}")
            client.rename(f"/old{index}", f"/mid{index}")
        move_files()
        for index in indexes:
            client.rename(f"/mid{index}", f"/new{index}")
        move_files()
        for index in indexes:
            client.link(f"/new{index}", f"/runb{index}")
    check_repair(servers)
    with hlfs.Client(servers.client_config) as client:
        paths = [f"/{name}" for name in client.listdir("/")]
        assert {client.read_bytes(path) for path in paths} == {b"content"}
        link_counts = {status.st_ino: status.st_nlink for status in map(client.stat, paths)}
    assert sum(link_counts.values()) == len(paths)
    assert len(link_counts) == read_report(servers)["file_count"]


PAUSED_WRITER_SCRIPT = """
import contextlib, os, signal, sys, hlfs
client = hlfs.Client(sys.argv[1], timeout=5)
for index in range(40):  # A client buffers only the writes that follow its first change of a file.
    client.write_bytes(f"/final{index}", b"old!")
files = [hlfs.file.QueuedFile(client.open(f"/final{index}", "r+b").detach()) for index in range(40)]
for file in files:
    file.write(b"new!")
os.kill(os.getpid(), signal.SIGSTOP)
for file in files:
    with contextlib.suppress(OSError):
        file.close()
        print(file.name)
"""


@pytest.mark.parametrize("loses_append", [False, True])
def test_repair_discards_no_late_buffered_write(servers, loses_append):
    with hlfs.Client(servers.client_config) as client:
        for index in range(40):
            client.write_bytes(f"/scratch{index}", b"old!")
        servers.run("rebalance", "pause")
        for index in range(40):
            client.rename(f"/scratch{index}", f"/final{index}")
    writer = subprocess.Popen([sys.executable, "-B", "-c", PAUSED_WRITER_SCRIPT, servers.client_config], text=True,
                              stdout=subprocess.PIPE, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    servers.callback(writer.kill)
    os.waitpid(writer.pid, os.WUNTRACED)  # A write-back that has begun by now precedes the lost operations.
    with lose_operations(servers, read_report(servers)["misplaced_count"]) as client:
        buffered_paths = {f"/final{index}" for index in range(40) if client.read_bytes(f"/final{index}") == b"old!"}
        for index in range(40):
            client.chmod(f"/final{index}", 0o640)
            if loses_append:
                with client.open(f"/final{index}", "ab") as file:
                    file.write(b"tail")
        servers.run("rebalance", "resume")
        servers.wait_for_rebalance()
    writer.send_signal(signal.SIGCONT)
    confirmed_paths = writer.communicate()[0].split()
    assert buffered_paths.intersection(confirmed_paths)
    servers.run("fsck", "--repair-names", *TIMEOUT)
    with hlfs.Client(servers.client_config) as client:
        contents = {client.read_bytes(path)[:4] for path in confirmed_paths if client.exists(path)}
    assert contents == {b"new!"}


def test_lost_widenings_are_repaired(servers):
    with hlfs.Client(servers.client_config) as client:
        for index in range(12):
            client.mkdir(f"/directory{index}")
    with lose_operations(servers) as client:
        for index in range(12):
            for file_index in range(70):
                client.write_bytes(f"/directory{index}/{file_index}", b"")
    check_repair(servers)
    with hlfs.Client(servers.client_config) as client:
        name_count = sum(len(client.listdir(f"/directory{index}")) for index in range(12))
    assert name_count == read_report(servers)["file_count"] > 0
