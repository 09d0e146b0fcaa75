"""The library inside an application: its exit, forks, signals, credentials and resource limits."""
import os
import pathlib
import subprocess
import sys
import textwrap
import time

import pytest

from local_cluster import HLFS_BINARY, pause_processes

BUILD_DIRECTORY = pathlib.Path(HLFS_BINARY).parents[1]


def get_environment(cluster):
    return {"HLFS_CONFIG": cluster.client_config, "PYTHONPATH": BUILD_DIRECTORY / "python"}


@pytest.fixture
def run_program(shared_cluster, request):
    """Returns a function that runs a command with a new path as its last argument, and returns that file's content."""
    def run_command(*command, **environment):
        path = f"/{request.node.name}"
        subprocess.run([*command, path], env=get_environment(shared_cluster) | environment, timeout=60, check=True)
        return shared_cluster.run("get", path, "-").stdout

    return run_command


@pytest.fixture
def run_python(run_program):
    prologue = "import hlfs, os, signal, sys, threading, time\nclient, path = hlfs.Client(), sys.argv[1]\n"
    return lambda source, **environment: run_program(sys.executable, "-B", "-c", prologue + textwrap.dedent(source),
                                                     **environment)


@pytest.mark.parametrize("scenario", ["exit", "global", "no_buffer", "concurrent_close"])
def test_program_stores_its_buffered_write(run_program, scenario):
    assert len(run_program(BUILD_DIRECTORY / "bin/library_process", scenario)) == 100_000


@pytest.mark.native_only
def test_forked_child_destroys_the_client_of_its_parent(run_program):
    assert len(run_program(BUILD_DIRECTORY / "bin/library_process", "fork")) == 100_000


def test_invalid_option_is_refused(run_program, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        run_program(BUILD_DIRECTORY / "bin/library_process", "no_renewal_interval")
    assert "handle_renewal_interval" in capfd.readouterr().err


@pytest.mark.parametrize("call", ["time.sleep(1)", "client.exists(path)"])
def test_exit_beside_a_daemon_thread_stores_buffered_writes(run_python, call):
    assert run_python(f"""
        import ssl
        def repeat_call():
            while True:
                {call}
        threading.Thread(target=repeat_call, daemon=True).start()
        file = hlfs.file.QueuedFile(client.open(path, "wb").detach())
        file.write(b"data")
    """) == "data"


# Without its thread caches, malloc detects most repeated frees.
@pytest.mark.parametrize("environment", [{}, {"LD_PRELOAD": BUILD_DIRECTORY / "bin/libslow_thread_creation.so",
                                              "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}])
def test_forked_child_connects_beside_handshakes_of_its_parent(run_python, environment):
    assert run_python("""
        def repeat_connections():
            while True:
                hlfs.Client().close()
        for _ in range(2):
            threading.Thread(target=repeat_connections, daemon=True).start()
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            for _ in range(4):
                if os.fork() == 0:
                    signal.alarm(30)
                    os._exit(0 if client.exists("/") else 1)
            assert [os.wait()[1] for _ in range(4)] == [0] * 4
        client.write_bytes(path, b"data")
        os._exit(0)
    """, **environment) == "data"


def test_descriptor_limit_is_an_error(run_python):
    assert run_python("""
        import contextlib, resource
        short_client = hlfs.Client(timeout=1)
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        descriptors = []
        with contextlib.suppress(OSError):
            while True:
                descriptors.append(os.dup(2))
        with contextlib.suppress(OSError):
            short_client.write_bytes(path + ".large", bytes(1 << 20))
        for _ in range(6):
            with contextlib.suppress(OSError):
                hlfs.Client().close()
            os.close(descriptors.pop())
        for descriptor in descriptors:
            os.close(descriptor)
        client.write_bytes(path, b"data")
    """) == "data"


def test_blocked_signal_stays_pending(run_python):
    assert run_python("""
        client.write_bytes(path, bytes(1 << 20))
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)
        client.write_bytes(path, b"data")
        assert signal.sigwait([signal.SIGTERM]) == signal.SIGTERM
    """) == "data"


def test_exception_of_a_signal_handler_repeats_no_append(run_python):
    lines = run_python("""
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        for _ in range(20):
            with client.open(path, "ab") as file:
                try:
                    signal.setitimer(signal.ITIMER_REAL, 0.002)
                    while True:
                        file.write(b"%09999d\\n" % time.monotonic_ns())
                except KeyboardInterrupt:
                    pass
    """).split()
    repeated_count = len(lines) - len(set(lines))
    assert lines and repeated_count == 0


@pytest.mark.parametrize("opener", ["client", "hlfs.filesystem.HlfsFileSystem()"], ids=["client", "fsspec"])
def test_exception_of_a_signal_handler_drops_no_earlier_line(run_python, opener):
    numbers = list(map(int, run_python(f"""
        import hlfs.filesystem
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        line_count = 0
        with {opener}.open(path, "w") as file:
            for _ in range(200):
                try:
                    signal.setitimer(signal.ITIMER_REAL, 0.002)
                    while True:
                        file.write("%09d\\n" % line_count)
                        line_count += 1
                except KeyboardInterrupt:
                    pass
    """).split()))
    assert len(set(numbers)) == numbers[-1] + 1


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_new_file_belongs_to_the_current_user(run_python):
    assert run_python("""
        os.setgid(1001)
        os.setuid(1000)
        client.write_bytes(path, b"")
        client.write_bytes(path, b"%d:%d" % client.stat(path)[4:6])
    """) == "1000:1001"


RECONNECTION_SOURCE = """
import hlfs, os, pickle, sys
client = hlfs.Client()
print(flush=True)
input()
if os.fork() == 0:
    sys.exit(not client.exists("/"))
sys.exit(not pickle.loads(pickle.dumps(client)).exists("/") or os.wait()[1] != 0)
"""


@pytest.mark.parametrize("command", [
    pytest.param([sys.executable, "-B", "-c", RECONNECTION_SOURCE], id="reconnection"),
    pytest.param([BUILD_DIRECTORY / "bin/library_process", "no_timeout", "/no_timeout"], id="no_timeout"),
])
def test_call_outlasts_an_outage_below_its_timeout(shared_cluster, command):
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                          env=get_environment(shared_cluster)) as process:
        process.stdout.readline()
        with pause_processes(*map(shared_cluster.get_server_pid, range(4))):
            process.stdin.write(b"\n")
            time.sleep(7)
    assert process.returncode == 0
