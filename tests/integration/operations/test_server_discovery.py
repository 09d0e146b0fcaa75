"""Clients find the servers through a silent name server, and after all servers that they knew are gone."""
import contextlib
import os
import pathlib
import re
import socket
import subprocess
import sys
import threading

import pytest

from fault_support import skip_unless_command_succeeds
from known_issues import expect_failure
from local_cluster import HLFS_BINARY, import_hlfs, run_hlfs

hlfs = import_hlfs()

NAMESPACE_COMMAND = ["unshare", "--net", "--mount"]


def replace_all_servers(run_command, stop_server):
    run_command("server", "remove", 0, 1, 2)
    run_command("rebalance", "wait", "--timeout", 240)
    for server_id in range(3):
        stop_server(server_id)


def test_idle_client_follows_its_configuration_file(start_cluster, tmp_path):
    cluster = start_cluster(3)
    config = tmp_path / "client.conf"
    config.write_text(cluster.client_config.read_text())
    with hlfs.Client(config, timeout=60) as client:
        client.write_bytes("/file", b"content")
        cluster.add_servers(3)
        replace_all_servers(cluster.run, cluster.kill_server)
        config.write_text("a file in the middle of an edit")
        editor = threading.Timer(2, config.write_text, [cluster.client_config.read_text()])
        editor.start()
        client.link("/file", "/link")
        assert client.read_bytes("/link") == b"content"
        editor.join()


# Both hosts start threads that reread the configuration file. The name also starts those of its lookups.
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_no_thread_exits_during_its_detachment_in_an_outage(host, tmp_path):
    library = pathlib.Path(HLFS_BINARY).with_name("libchecked_thread_detachment.so").resolve(strict=True)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        run_hlfs("cluster", "init", tmp_path, f"{host}:{refusing_socket.getsockname()[1]}")
        result = run_hlfs("--config", tmp_path / "client.conf", "ls", "/", check=False,
                          env={**os.environ, "LD_PRELOAD": str(library)})
    assert result.returncode == 1, result.stderr
    assert "unreachable" in result.stderr


def answer_queries(server_socket, hosts):
    """A name server for the A records in `hosts`."""
    while True:
        query, sender = server_socket.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        answer = b""
        if question[-4:-2] == b"\0\1":
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(hosts[question[1:1 + question[0]].decode()])
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4)
        server_socket.sendto(header + question + answer, sender)


@pytest.fixture
def is_in_namespaces(request):
    """Runs the test again in private network and mount namespaces, where the result is True."""
    if os.environ.get("HLFS_TEST_PARENT_PID") == str(os.getppid()):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return True
    skip_unless_command_succeeds(*NAMESPACE_COMMAND, "true")
    subprocess.run([*NAMESPACE_COMMAND, sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider",
                    f"{__file__}::{request.node.name}"],
                   env={**os.environ, "HLFS_TEST_PARENT_PID": str(os.getpid())}, check=True)
    return False


def test_names_work_with_a_silent_name_server_and_idle_client_follows_its_seed_name(is_in_namespaces, tmp_path):
    if not is_in_namespaces:
        return
    hosts = {"seed": "127.0.1.1", **{f"server{index}": f"127.0.1.{index + 1}" for index in range(6)}}
    names = [f"server{index}.test" for index in range(6)]
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    subprocess.run(["mount", "--bind", tmp_path / "resolv.conf", "/etc/resolv.conf"], check=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.2", 53))
        server_socket = socket.socket(type=socket.SOCK_DGRAM)
        server_socket.bind(("127.0.0.3", 53))
        threading.Thread(target=answer_queries, args=[server_socket, hosts], daemon=True).start()
        run_hlfs("cluster", "init", tmp_path, *names)
        servers = []
        for index in range(6):
            servers.append(stack.enter_context(subprocess.Popen([
                HLFS_BINARY, "--config", tmp_path / "server.conf", "server", "run", "--listen", hosts[f"server{index}"],
                "--advertise", names[index], "--data-directory", tmp_path / str(index)])))
            stack.callback(servers[-1].kill)

        def run_command(*arguments):
            return run_hlfs("--config", tmp_path / "admin.conf", *arguments).stdout

        run_command("cluster", "create", *names[:3])
        with expect_failure("status-times-out-with-silent-name-server"):
            assert "SERVER_DOWN" not in run_command("status")
        config = tmp_path / "client.conf"
        config.write_text(re.sub(r"(address = .*\n)+", "address = seed.test\n", config.read_text()))
        with hlfs.Client(config, timeout=60) as client:
            client.write_bytes("/file", b"content")
            (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.3\n")
            run_command("cluster", "join", *names[3:])
            replace_all_servers(run_command, lambda server_id: servers[server_id].kill())
            hosts["seed"] = hosts["server3"]
            client.link("/file", "/link")
            assert client.read_bytes("/link") == b"content"
