"""`cluster recover` works before the emptied servers have exchanged their first probes."""
import re
import subprocess

from local_cluster import HLFS_BINARY, wait_until


def test_recovery_waits_for_an_emptied_server_that_has_received_some_logs(machines):
    machines.create_cluster(*range(6), options=("--voters", 3))
    machines.kill_machines(0, 1)
    machines.reinstall_machines(0, 1)
    machines.start_machines(0)
    wait_until(lambda: re.search(r"hlfs_replica_applied_index{.*} [1-9]", machines.run("metrics", 0).stdout), 60)
    with subprocess.Popen([HLFS_BINARY, "--config", machines.admin_config, "cluster", "recover", "0", "1",
                           "--accept-data-loss"], stdout=subprocess.PIPE, text=True) as command:
        assert "Recovering without" in command.stdout.readline()
        machines.start_machines(1)
        assert command.wait() == 0
    machines.wait_until_healthy()
