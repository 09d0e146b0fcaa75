"""A child that is forked during its parent's first connection can connect."""
import subprocess
import sys

from known_issues import expect_failure
from test_library_process import get_environment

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


def test_child_connects_during_the_first_connection_of_its_parent(shared_cluster):
    output = subprocess.check_output([sys.executable, "-B", "-c", TRIALS_SCRIPT], env=get_environment(shared_cluster),
                                     timeout=120)
    with expect_failure("fork-during-first-connection-hangs"):
        assert int(output) == 0
