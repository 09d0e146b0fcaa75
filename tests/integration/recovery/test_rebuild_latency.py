"""The latency of clients while a server is rebuilt."""
import shutil
import subprocess
import time

import pytest

from known_issues import expect_failure
from local_cluster import wait_until

pytestmark = [pytest.mark.native_only, pytest.mark.wide_only]


def measure_mutation_p99(cluster, directory, action):
    """Returns the p99 in ms of an open-loop load that runs during `action()`."""
    directory.mkdir()
    with open(directory / "report", "w") as report_file, subprocess.Popen(
            [*cluster.get_command_prefix(), "bench", "--json", "--rate", "200", "--threads", "1", "--seconds", "3600",
             "--ready-file", directory / "ready", "--stop-file", directory / "stop"], stdout=report_file) as load:
        try:
            wait_until(lambda: load.poll() is not None or (directory / "ready").exists())
            action()
        finally:
            (directory / "stop").touch()
    assert load.returncode == 0
    return cluster.run_json("bench", "--merge", directory / "report")["latency"]["mutations"]["p99_ms"]


def test_rebuild_of_a_dense_server_at_most_triples_the_p99(start_cluster, tmp_path):
    def rebuild_server():
        cluster.start_server(2)
        cluster.wait_until_healthy()

    cluster = start_cluster(3)
    cluster.run("bench", "--workload", "create", "--file-size", 0, "--no-verify", "--threads", 1, "--workers", 256,
                "--operations", 100_000, "--seconds", 30)
    initial_p99_ms = measure_mutation_p99(cluster, tmp_path / "initial", lambda: time.sleep(3))
    cluster.kill_server(2)
    shutil.rmtree(cluster.get_data_directory(2))
    rebuild_p99_ms = measure_mutation_p99(cluster, tmp_path / "rebuild", rebuild_server)
    with expect_failure("rebuild-stalls-clients", is_intermittent=True):
        assert rebuild_p99_ms <= 3 * initial_p99_ms
