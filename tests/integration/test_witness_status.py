"""The status reports a server that waits because its witness file is newer than its cluster map."""
import shutil

from known_issues import expect_failure
from local_cluster import wait_until


def test_status_reports_a_server_that_its_witness_file_blocks(machines, tmp_path):
    machines.create_cluster(0)
    machines.kill_machines(0)
    shutil.copytree(machines.directory / "server", tmp_path / "backup")
    machines.start_machines(0)
    machines.wait_until_healthy()
    machines.join_machines(1, 2)
    machines.wait_for_rebalance()
    wait_until(lambda: list(machines.directory.glob("witness/0/*.witness")))
    machines.kill_machines(0, 1, 2)
    shutil.rmtree(machines.directory / "server")
    shutil.copytree(tmp_path / "backup", machines.directory / "server")
    machines.start_machines(0)
    result = machines.run("status", "--wait", 5, check=False)
    with expect_failure("status-hides-witness-wait"):
        assert "witness" in result.stdout + result.stderr
