"""Exit statuses, and the remaining paths of a command after an error."""
import os
import resource
import subprocess

import pytest

from local_cluster import HLFS_BINARY


@pytest.mark.parametrize("command", [
    "mv /a", "ln /a", "put a", "get /a", "put -j 0 a /a", "mkdir -m 9 /a", "fsck --sort-memory-mib 0", "server set 0",
    "cluster set", "rebalance limit 1e10", "rebalance wait --timeout 1e30", "bench --threads 0"])
def test_usage_error_has_exit_status_2(shared_cluster, command):
    result = shared_cluster.run(*command.split(), check=False)
    assert (result.returncode, result.stderr[:6]) == (2, "hlfs: ")


@pytest.mark.parametrize("command, expected_names", [
    ("rm missing/a missing/b file", ["directory"]),
    ("mv missing/a missing/b file directory", ["directory", "file"]),
    ("ln missing/a missing/b file directory", ["directory", "file", "file"]),
    ("mkdir missing/a missing/b new", ["directory", "file", "new"])])
def test_command_continues_after_a_failed_path(shared_cluster, command, expected_names):
    verb, *names = command.split()
    shared_cluster.run("mkdir", "-p", f"/{verb}/directory")
    shared_cluster.run("put", "/dev/null", f"/{verb}/file")
    result = shared_cluster.run(verb, *(f"/{verb}/{name}" for name in names), check=False)
    assert result.returncode == 1
    assert [result.stderr.count(name) for name in ("missing/a", "missing/b")] == [1, 1]
    listings = [shared_cluster.run("ls", path).stdout for path in (f"/{verb}", f"/{verb}/directory")]
    assert "".join(listings).split() == expected_names


@pytest.mark.native_only
@pytest.mark.skipif(os.geteuid() != 0, reason="a user id without other processes requires root")
def test_copy_completes_at_the_thread_limit(shared_cluster, tmp_path):
    for index in range(200):
        (tmp_path / str(index)).touch()
    subprocess.run(["setpriv", f"--reuid={40000 + os.getpid() % 20000}", "--inh-caps=+dac_override",
                    "--ambient-caps=+dac_override", HLFS_BINARY, "--config", shared_cluster.client_config,
                    "put", "-r", tmp_path, "/limited"],
                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (32, 32)), timeout=120, check=True)
    assert len(shared_cluster.run("ls", "/limited").stdout.split()) == 200


def test_recursive_put_does_not_read_a_special_file(shared_cluster, tmp_path):
    (tmp_path / "symlink").symlink_to("/dev/null")
    os.mkfifo(tmp_path / "fifo")
    for name in ("symlink", "fifo"):
        shared_cluster.run("put", "-r", tmp_path / name, f"/{name}")
        assert shared_cluster.run_json("info", f"/{name}")["type"] == name
    shared_cluster.run("put", "-r", "/dev/stdin", "/stream", input="content")
    assert shared_cluster.run("get", "/stream", "-").stdout == "content"


def test_forced_removal_ignores_a_name_below_a_file(shared_cluster):
    shared_cluster.run("put", "/dev/null", "/file")
    for options in ("-f", "-rf"):
        assert shared_cluster.run("rm", options, "/file/name").stderr == ""
