"""A child that is forked during its parent's first connection can connect."""
import subprocess
import sys

import pytest

from test_library_process import BUILD_DIRECTORY, get_environment

TRIALS_SCRIPT = """
import hlfs, os, signal, threading, time

def count_failed_children():
    threading.Thread(target=lambda: hlfs.Client().stat("/"), daemon=True).start()
    for _ in range(8):
        time.sleep(0.0001)
        if os.fork() == 0:
            signal.alarm(15)
            os._exit(0 if hlfs.Client().exists("/") else 1)
    return sum(os.wait()[1] != 0 for _ in range(8))

deadline, status = time.monotonic() + 10, 0
while time.monotonic() < deadline and status == 0:
    if (pid := os.fork()) == 0:  # This process has never connected.
        os.setpgid(0, 0)
        signal.alarm(20)
        os._exit(count_failed_children())
    status = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_status
    os.killpg(pid, signal.SIGKILL)  # A child can hang in a fork handler, before it has set its alarm.
    os.waitpid(pid, 0)
print(status)
"""

# Forks until the first calls have returned, and with slow_initialization.cc during each of their critical sections.
SLOW_CONNECTION_SCRIPT = """
import concurrent.futures, hlfs, os, signal, time

future = concurrent.futures.ThreadPoolExecutor().submit(lambda: hlfs.Client().listdir_stat("/"))
reader, writer = os.pipe()
child_count = 0
while not future.done() and child_count < 100:
    if os.fork() == 0:
        os.read(reader, 1)
        signal.alarm(30)
        os._exit(0 if hlfs.Client().listdir_stat("/") else 1)
    child_count += 1
    time.sleep(0.01)
future.result()
os.write(writer, bytes(child_count))
print(sum(os.wait()[1] != 0 for _ in range(child_count)))
"""


@pytest.fixture(params=["127.0.0.1", "localhost"])
def count_failed_children(shared_cluster, tmp_path, request):
    config_path = tmp_path / "client.conf"
    config_path.touch(0o600)
    config_path.write_text(shared_cluster.client_config.read_text().replace("127.0.0.1", request.param))
    shared_cluster.run("mkdir", "-p", "/directory")

    def run_script(script, **variables):
        # `timeout` kills the whole process group, and so also a child that hangs in a fork handler.
        command = ["timeout", "--signal=KILL", "90", sys.executable, "-B", "-c", script]
        environment = get_environment(shared_cluster) | variables | {"HLFS_CONFIG": config_path}
        return int(subprocess.check_output(command, env=environment))

    return run_script


def test_child_connects_during_the_first_connection_of_its_parent(count_failed_children):
    assert count_failed_children(TRIALS_SCRIPT) == 0


def test_child_inherits_no_lock_of_an_initialization_or_lookup(count_failed_children):
    assert count_failed_children(SLOW_CONNECTION_SCRIPT,
                                 LD_PRELOAD=BUILD_DIRECTORY / "bin/libslow_initialization.so") == 0
