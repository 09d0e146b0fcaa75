"""hlfs cluster start, add and stop."""
import os
import shutil
import signal
import socket
import stat
import subprocess

import pytest

from local_cluster import HLFS_BINARY, kill_process, run_hlfs
from mount_support import requires_fuse


def create_directories(cluster, count):
    names = [f"directory-{index}" for index in range(count)]
    for name in names:
        cluster.run("mkdir", f"/{name}")
    return sorted(names)


def list_root(cluster):
    return sorted(name.rstrip("/") for name in cluster.run("ls", "/").stdout.split())


def test_new_cluster_is_healthy_and_has_private_configuration_files(shared_cluster):
    status = shared_cluster.run_json("status")
    assert status["healthy"]
    assert [(server["id"], server["state"], server["file_count"]) for server in status["servers"]] == [
        (server_id, "up", 0) for server_id in range(4)]
    assert shared_cluster.run_json("rebalance", "status")["state"] == "idle"
    for path in (shared_cluster.admin_config, shared_cluster.client_config):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_start_leaves_running_servers_alone(shared_cluster):
    pids = [shared_cluster.get_server_pid(server_id) for server_id in range(4)]
    shared_cluster.start()
    assert [shared_cluster.get_server_pid(server_id) for server_id in range(4)] == pids
    assert "cluster add" in run_hlfs("cluster", "start", shared_cluster.directory, "--servers", 5, check=False).stderr


def test_data_survives_stop_and_kill_of_every_server(start_cluster):
    cluster = start_cluster(4)
    names = create_directories(cluster, 8)
    cluster.stop()
    assert "unreachable" in cluster.run("status", check=False).stderr
    cluster.start()
    for server_id in range(4):
        os.kill(cluster.get_server_pid(server_id), signal.SIGKILL)
    cluster.start()
    assert list_root(cluster) == names


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_server_with_empty_or_old_directory_rejoins_after_a_full_stop(start_cluster, tmp_path, is_rolled_back):
    cluster = start_cluster(3)
    cluster.stop()
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "old")
    cluster.start()
    names = create_directories(cluster, 8)
    cluster.add_servers(1)
    cluster.wait_for_rebalance()
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory(0))
    if is_rolled_back:
        shutil.copytree(tmp_path / "old", cluster.get_data_directory(0))
    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill_server(1)
    assert list_root(cluster) == names


def test_single_server_gains_replicas_as_servers_are_added(start_cluster):
    cluster = start_cluster(1)
    names = create_directories(cluster, 8)
    assert [problem["code"] for problem in cluster.run_json("status")["problems"]] == ["LOW_REDUNDANCY"]
    cluster.add_servers(1)
    cluster.add_servers(1)
    cluster.wait_for_rebalance()
    cluster.wait_until_healthy()
    cluster.kill_server(0)
    assert list_root(cluster) == names


def test_reused_process_id_is_neither_trusted_nor_signaled(start_cluster):
    cluster = start_cluster(3)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        for command in (cluster.start, cluster.stop):
            cluster.kill_server(1)
            (cluster.directory / "server/1.pid").write_text(f"{other_process.pid}\n")
            command()
        assert other_process.poll() is None


def test_renamed_program_finds_its_servers(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.stop()
    program = shutil.copy(HLFS_BINARY, tmp_path / "renamed")
    subprocess.run([program, "cluster", "start", cluster.directory], check=True, timeout=300)
    pid = cluster.get_server_pid(0)
    subprocess.run([program, "cluster", "stop", cluster.directory], check=True, timeout=300)
    if cluster.run("status", check=False).returncode == 0:
        kill_process(pid)
        pytest.fail("the server is still running")


def test_start_names_a_port_in_use_and_a_foreign_directory(start_cluster, shared_cluster):
    cluster = start_cluster(3)
    host, port = cluster.run_json("status")["servers"][1]["address"].split(":")
    cluster.stop()

    def get_start_error():
        result = run_hlfs("cluster", "start", cluster.directory, check=False)
        assert result.returncode == 1
        cluster.stop()
        return result.stderr

    with socket.create_server((host, int(port))):
        error = get_start_error()
        assert "in use" in error and port in error
    identity_file = cluster.get_data_directory(1) / "identity"
    identity = identity_file.read_bytes()
    shutil.copy(cluster.get_data_directory(2) / "identity", identity_file)
    assert "belongs to server 2, not to server 1" in get_start_error()
    shutil.copy(shared_cluster.get_data_directory(1) / "identity", identity_file)
    assert "belongs to another cluster" in get_start_error()
    identity_file.write_bytes(identity)
    cluster.start()


@requires_fuse
def test_start_replaces_a_killed_mount_and_stop_unmounts(start_cluster):
    cluster = start_cluster(3, mount_count=2)
    (cluster.get_mount(0) / "file").write_text("content")
    kill_process(cluster.get_mount_pid(1))
    cluster.start()
    assert (cluster.get_mount(1) / "file").read_text() == "content"
    kill_process(cluster.get_mount_pid(0))
    cluster.stop()
    assert [os.listdir(cluster.get_mount(index)) for index in range(2)] == [[], []]


@pytest.mark.parametrize("arguments", [["start"], ["start", "--servers", 0], ["start", "--servers", -1],
                                       ["add", "--servers", 1], ["stop"]])
def test_bad_arguments_create_nothing(tmp_path, arguments):
    result = run_hlfs("cluster", arguments[0], tmp_path / "cluster", *arguments[1:], check=False)
    assert result.returncode != 0 and result.stderr
    assert os.listdir(tmp_path) == []
