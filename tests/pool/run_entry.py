"""Usage: run_entry.py RESULT_DIRECTORY COMMAND...

Runs one ctest entry on its allocated processors and with its own disk at $TMPDIR, and ends the processes that it
leaves. Writes its duration and CPU time to RESULT_DIRECTORY/cost.json.
"""
import contextlib
import ctypes
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

from memory_disk import create_temporary_directory
from processor_groups import get_allocated_processors

PR_SET_CHILD_SUBREAPER = 36
TIMEOUT_SECONDS = 2400
KILL_TIMEOUT_SECONDS = 20
STACK_DUMP_SIGNAL = signal.SIGRTMAX - 1


def list_descendants() -> list[int]:
    children_by_parent: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            # Unlike `stat`, this file can be read while its process is blocked in execve.
            parent_pid = int(pathlib.Path(f"/proc/{name}/status").read_bytes().partition(b"\nPPid:")[2].split()[0])
            children_by_parent.setdefault(parent_pid, []).append(int(name))
    pids = [os.getpid()]
    for pid in pids:
        pids += children_by_parent.pop(pid, [])
    return pids[1:]


def report_timeout(process: subprocess.Popen) -> None:
    print(f"the entry has not ended within {TIMEOUT_SECONDS=}", flush=True)
    os.kill(process.pid, STACK_DUMP_SIGNAL)
    time.sleep(1)
    subprocess.run(["timeout", "--signal=KILL", "10", "ps", "-L", "-o", "pid,tid,stat,wchan:32,comm", "--pid",
                    ",".join(map(str, list_descendants()))])


def reap_children() -> bool:
    """Returns whether a child is left."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0] != 0:
            pass
        return True
    return False


def kill_descendants() -> None:
    """They would use the processors of later entries, and ctest would wait for the end of their output."""
    deadline = time.monotonic() + KILL_TIMEOUT_SECONDS
    while reap_children() and time.monotonic() < deadline:
        for pid in list_descendants():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.1)


def wait_for_process(process: subprocess.Popen) -> int:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        exited_pid, status = os.waitpid(-1, os.WNOHANG)
        if exited_pid == process.pid:
            return os.waitstatus_to_exitcode(status)
        if exited_pid == 0:
            time.sleep(0.01)
    report_timeout(process)
    return 1


def main() -> int:
    result_directory, command = pathlib.Path(sys.argv[1]), sys.argv[2:]
    result_directory.mkdir(parents=True, exist_ok=True)
    os.sched_setaffinity(0, get_allocated_processors())
    # Servers and mounts outlive the commands that start them. Their CPU time counts only if this process reaps them.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    start_time = time.monotonic()
    with create_temporary_directory() as directory:
        exit_code = wait_for_process(subprocess.Popen(command, env=os.environ | {"TMPDIR": directory}))
        kill_descendants()
    times = os.times()
    cost = {"seconds": time.monotonic() - start_time, "cpu_seconds": times.children_user + times.children_system}
    (result_directory / "cost.json").write_text(json.dumps(cost))
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
