"""One server pauses until it is excluded, and a second one pauses before it returns."""
import contextlib
import subprocess

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until


def test_majority_with_an_excluded_member_serves(machines):
    machines.create_cluster(0, 1, 2)
    exit_status = None
    with contextlib.ExitStack() as second_pause:
        with pause_processes(machines.processes[2].pid):
            wait_until(lambda: machines.run_json("status")["servers"][2]["excluded_replica_count"] == 7)
            second_pause.enter_context(pause_processes(machines.processes[1].pid))
        with contextlib.suppress(subprocess.TimeoutExpired):
            exit_status = machines.run("ls", "/", timeout=8, check=False).returncode
    machines.wait_until_healthy()
    with expect_failure("excluded-member-gives-no-majority"):
        assert exit_status == 0
