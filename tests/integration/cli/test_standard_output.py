"""Log messages stay out of standard output."""
import contextlib
import pathlib
import socket
import subprocess
import sys
import threading

import pytest

from local_cluster import HLFS_BINARY, run_hlfs

CONTENT = "ACGT" * (2 << 20)
ERROR_OFFSET = 1 << 20
READER_SCRIPT = """
import sys
sys.path.insert(0, sys.argv[1])
import hlfs
with hlfs.Client(sys.argv[2]) as client:
    sys.stdout.buffer.write(client.read_bytes("/file"))
"""


def forward_bytes(source, target, is_error_pending):
    byte_count = 0
    with contextlib.suppress(OSError):
        while data := bytearray(source.recv(1 << 16)):
            byte_count += len(data)
            if byte_count > ERROR_OFFSET and is_error_pending.is_set():
                is_error_pending.clear()
                data[len(data) // 2] ^= 1
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, server_address, is_error_pending):
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(server_address)
            except ConnectionRefusedError:
                client.close()
                continue
            for arguments in ((client, server, threading.Event()), (server, client, is_error_pending)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


@pytest.fixture
def config_with_bit_error(tmp_path):
    """The configuration of a cluster with /file, behind a proxy that inverts one bit of the next download."""
    is_error_pending = threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            server_address = reservation.getsockname()
        proxy_address = "%s:%d" % listener.getsockname()
        threading.Thread(target=run_proxy, args=(listener, server_address, is_error_pending), daemon=True).start()
        run_hlfs("cluster", "init", tmp_path, proxy_address)
        with subprocess.Popen([HLFS_BINARY, "--config", tmp_path / "server.conf", "server", "run", "--data-directory",
                               tmp_path / "data", "--listen", "%s:%d" % server_address,
                               "--advertise", proxy_address]) as server:
            try:
                run_hlfs("--config", tmp_path / "admin.conf", "cluster", "create", proxy_address)
                run_hlfs("--config", tmp_path / "client.conf", "put", "-", "/file", input=CONTENT)
                is_error_pending.set()
                yield tmp_path / "client.conf"
            finally:
                server.kill()
                listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("interface", ["command", pytest.param("python", marks=pytest.mark.native_only)])
def test_network_error_is_logged_to_standard_error(config_with_bit_error, interface):
    command = [HLFS_BINARY, "get", "/file", "-", "--config"]
    if interface == "python":
        command = [sys.executable, "-Bc", READER_SCRIPT, pathlib.Path(HLFS_BINARY).parents[1] / "python"]
    result = subprocess.run([*command, config_with_bit_error], capture_output=True, text=True, timeout=120, check=True)
    assert (result.stdout.replace("ACGT", ""), len(result.stdout)) == ("", len(CONTENT))
    assert "closing the connection" in result.stderr
