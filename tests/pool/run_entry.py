"""Usage: run_entry.py RESULT_DIRECTORY COMMAND...

Runs one ctest entry on its allocated processors, and writes its duration and CPU time to RESULT_DIRECTORY/cost.json.
"""
import ctypes
import json
import os
import pathlib
import subprocess
import sys
import time

from processor_groups import get_allocated_processors

PR_SET_CHILD_SUBREAPER = 36


def main() -> int:
    result_directory, command = pathlib.Path(sys.argv[1]), sys.argv[2:]
    result_directory.mkdir(parents=True, exist_ok=True)
    os.sched_setaffinity(0, get_allocated_processors())
    # Servers and mounts outlive the commands that start them. Their CPU time counts only if this process reaps them.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    start_time = time.monotonic()
    process = subprocess.Popen(command)
    exited_pid = 0
    while exited_pid != process.pid:
        exited_pid, status = os.wait()
    times = os.times()
    cost = {"seconds": time.monotonic() - start_time, "cpu_seconds": times.children_user + times.children_system}
    (result_directory / "cost.json").write_text(json.dumps(cost))
    return os.waitstatus_to_exitcode(status)


if __name__ == "__main__":
    sys.exit(main())
