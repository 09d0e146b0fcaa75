"""Which signals end a call that waits for an unreachable cluster."""
import contextlib
import pathlib
import signal
import subprocess
import sys
import time

import pytest

from local_cluster import create_local_cluster, pause_processes, wait_until
from mount_support import MIB, requires_fuse

pytestmark = requires_fuse

CALLER_SCRIPT = """
import os, resource, signal, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGUSR1, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
reader, writer = os.open("input", os.O_RDONLY), os.open("output", os.O_WRONLY | os.O_CREAT)
input("opened\\n")
print("calling")
exec(sys.argv[1])
"""


@pytest.fixture(scope="module")
def mounted_cluster():
    with create_local_cluster(1, 2) as cluster:
        yield cluster


def is_blocked(process):
    return "State:\tR" not in pathlib.Path(f"/proc/{process.pid}/status").read_text()


@contextlib.contextmanager
def start_waiting_call(cluster, directories, statement):
    (directories[1] / "input").write_bytes(b"x" * 16 * MIB)
    with subprocess.Popen([sys.executable, "-uc", CALLER_SCRIPT, statement], cwd=directories[0], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"opened\n"
        with pause_processes(cluster.get_server_pid(0)):
            process.stdin.write(b"\n")
            assert process.stdout.readline() == b"calling\n"
            wait_until(lambda: is_blocked(process))
            yield process


@pytest.mark.parametrize("statement, signal_numbers", [
    ("os.mkdir('new')", [signal.SIGABRT]),
    ("os.mkdir('new')", [signal.SIGUSR1, signal.SIGTERM]),
    ("os.mkdir('new')", [signal.SIGUSR1, signal.SIGRTMIN]),
    ("os.pread(reader, 1, 8 << 20)", [signal.SIGXCPU]),
    ("os.ftruncate(writer, 1)", [signal.SIGSEGV]),
])
def test_fatal_signal_ends_the_wait(mounted_cluster, directories, statement, signal_numbers):
    with start_waiting_call(mounted_cluster, directories, statement) as process:
        for signal_number in signal_numbers:
            wait_until(lambda: is_blocked(process))
            process.send_signal(signal_number)
        assert process.wait(timeout=60) == -signal_numbers[-1]


def test_killed_process_ends_after_its_returned_write(mounted_cluster, directories):
    statement = "os.write(writer, b'x'); print('called'); signal.pause()"
    with start_waiting_call(mounted_cluster, directories, statement) as process:
        assert process.stdout.readline() == b"called\n"
        process.send_signal(signal.SIGSEGV)
        time.sleep(8)
    assert (process.returncode, (directories[1] / "output").stat().st_size) == (-signal.SIGSEGV, 1)


def test_other_signals_do_not_interrupt_a_change(mounted_cluster, directories):
    with start_waiting_call(mounted_cluster, directories, "os.mkdir('new')") as process:
        for signal_number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGWINCH):
            process.send_signal(signal_number)
        time.sleep(0.5)
    assert process.returncode == 0 and (directories[1] / "new").is_dir()
