"""An address that is silent, or at which another process than the expected one listens."""
import contextlib
import pathlib
import shutil
import signal
import socket
import subprocess
import sys

import pytest

from local_cluster import HLFS_BINARY, run_hlfs, wait_until
from separate_servers import SeparateServers


def test_one_answering_address_among_silent_ones_is_enough(machines):
    machines.create_cluster(0)
    config = machines.write_config(0)
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(24)]
        with open(config, "a") as file:
            file.writelines(f"address = 127.0.0.1:{listener.getsockname()[1]}\n" for listener in listeners)
        for _ in range(5):
            run_hlfs("--config", config, "ls", "/")


def test_servers_on_a_wildcard_refuse_exchanged_disks(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        def start_server(address_index, disk_index):
            process = cluster.enter_context(subprocess.Popen([
                HLFS_BINARY, "--config", tmp_path / "server.conf", "server", "run",
                "--listen", cluster.addresses[address_index].replace("127.0.0.1", "0.0.0.0"),
                "--data-directory", cluster.get_data_directory(disk_index)]))
            cluster.callback(process.kill)
            return process

        processes = [start_server(index, index) for index in range(3)]
        cluster.run("cluster", "create", *cluster.addresses)
        for process in processes[1:]:
            process.kill()
            process.wait()
        assert [process.wait(30) for process in [start_server(1, 2), start_server(2, 1)]] == [1, 1]
        for index in (1, 2):
            start_server(index, index)
        cluster.wait_until_healthy()


@pytest.mark.parametrize("has_map", [True, False])
def test_directory_of_a_wildcard_server_is_refused_at_another_address(machines, tmp_path, has_map):
    machines.addresses[0] = "127.0.1.1:7461"  # The wildcard address needs a port of its own.
    machines.launch_machine(0, "--listen", "0.0.0.0:7461")
    machines.run("cluster", "create", machines.addresses[0])
    contents = machines.write_files("/data", 3)
    wait_until(lambda: list(machines.get_witness_directory(0).glob("*.progress")))  # It follows the identity.
    machines.kill_machines(0)
    shutil.copytree(machines.get_data_directory(0), tmp_path / "copy")
    if not has_map:
        (tmp_path / "copy/cluster_map").unlink()
    result = run_hlfs("--config", machines.directory / "server.conf", "server", "run", "--listen", "127.0.1.2:7462",
                      "--data-directory", tmp_path / "copy", check=False, timeout=30)
    assert result.returncode == 1 and "server 0 at 127.0.1.1:7461, not to 127.0.1.2:7462" in result.stderr
    machines.start_machines(0)
    machines.verify_files(contents)


def test_copy_of_a_running_cluster_neither_starts_nor_grows(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.stop()
    shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.start()
    try:
        for arguments in (["start"], ["add", "--servers", 1]):
            result = run_hlfs("cluster", *arguments, tmp_path / "copy", check=False)
            assert result.returncode == 1 and "in use" in result.stderr
    finally:
        run_hlfs("cluster", "stop", tmp_path / "copy")
    assert len(cluster.run_json("status")["servers"]) == 3


def test_renamed_cluster_stops(start_cluster):
    cluster = start_cluster(1)
    directory = cluster.directory.rename(f"{cluster.directory}.renamed")
    pid_text = (directory / "server/0.pid").read_text()
    try:
        run_hlfs("cluster", "stop", directory)
    finally:
        (directory / "server/0.pid").write_text(pid_text)
        directory.rename(cluster.directory)
    socket.create_server(("127.0.0.1", int(cluster.get_server_address(0).split(":")[1]))).close()


def test_stop_waits_for_the_last_thread_of_an_exiting_process(start_cluster):
    cluster = start_cluster(1)
    cluster.kill_server(0)
    # An exiting server is in this state only briefly: the main thread has ended, and another one keeps the files open.
    program = ("import ctypes, os, threading; threading.Timer(2, os._exit, [1]).start(); "
               "ctypes.CDLL(None).pthread_exit(None)")
    with subprocess.Popen([sys.executable, "-c", program]) as process:
        wait_until(lambda: "State:\tZ" in pathlib.Path(f"/proc/{process.pid}/status").read_text())
        (cluster.directory / "server/0.pid").write_text(f"{process.pid}\n")
        run_hlfs("cluster", "stop", cluster.directory)
        assert process.poll() == 1


@pytest.mark.parametrize("awaited_path", ["server/3", "server/3/identity"])
def test_interrupted_addition_can_be_repeated(start_cluster, awaited_path):
    cluster = start_cluster(3)
    with subprocess.Popen([HLFS_BINARY, "cluster", "add", cluster.directory, "--servers", "3"]) as process:
        while not (cluster.directory / awaited_path).exists() and process.poll() is None:
            pass
        process.send_signal(signal.SIGTERM)
    if process.returncode != 0:
        cluster.add_servers(3)
    assert len(cluster.run_json("status")["servers"]) == 6
    cluster.stop()
    for server_id in range(6):
        socket.create_server(("127.0.0.1", int(cluster.get_server_address(server_id).split(":")[1]))).close()


def test_status_does_not_count_an_unreachable_shard_as_empty(machines):
    machines.create_cluster(0, 1, 2)
    machines.write_files("/data")
    machines.kill_machines(1, 2)
    wait_until(lambda: "at least 0 files" in machines.run("status", check=False).stdout, 30)
    assert machines.run("status", check=False).stdout.count("unknown") == 6
