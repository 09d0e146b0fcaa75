"""HTTP helpers for the tests of the metrics and of the status page."""
import contextlib
import http.client
import socket
import subprocess

from local_cluster import HLFS_BINARY, wait_until


@contextlib.contextmanager
def reserve_port():
    """Yields a loopback port that only a process with SO_REUSEADDR, which asks for it by number, can listen on."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def send_request(port, path, method="GET", headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_http_process(*arguments):
    """Runs hlfs with a port as its last argument, yields the port, and checks that SIGTERM ends it cleanly."""
    with reserve_port() as port, subprocess.Popen([HLFS_BINARY, *map(str, arguments), str(port)]) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_listening(port))
            yield port
        finally:
            process.terminate()
    assert process.returncode == 0
