"""Mounts and commands that cannot start another thread."""
import os
import subprocess
import sys

import pytest

from local_cluster import HLFS_BINARY
from mount_support import requires_fuse
from test_mount_isolation import (  # noqa: F401
    AS_NOBODY, has_fusectl, require_namespaces, run_command, user_cluster, user_directory)

pytestmark = [requires_fuse, pytest.mark.native_only]

# Needs each of the mount's thread pools: for /proc, for entries, for pages, and for the replies to large reads.
JOB = """
import os, pathlib, sys
first, second = map(pathlib.Path, sys.argv[1:])
with open(first / "log", "wb", buffering=0) as log:
    log.write(b"started")
    with open(first / "result", "w+") as result:
        result.write("x")
    os.link(first / "result", first / "copy")
    os.unlink(first / "copy")
    with open(first / "result", "rb"):
        content = os.urandom(8 << 20)
        (second / "result").write_bytes(content)
        assert (first / "result").read_bytes() == content
    (first / "run").mkdir()
    (second / "run").rename(second / "moved")
    assert not (first / "run").exists() and (first / "moved").exists()
"""


@pytest.mark.parametrize("has_reply_thread", [False, True])
def test_mount_serves_at_the_process_limit_of_its_user(user_cluster, has_reply_thread):  # noqa: F811
    # `cluster start` returns once the kernel lists the mount, which may not have started its watchdog process yet.
    run_command(*AS_NOBODY, "ls", user_cluster.get_mount(0))
    if has_reply_thread:
        run_command(*AS_NOBODY, "truncate", "--size=100000", user_cluster.get_mount(1) / "large")
        assert run_command(*AS_NOBODY, "cat", user_cluster.get_mount(0) / "large") == bytes(100_000)
    set_limit = [*AS_NOBODY, "prlimit", "--pid", user_cluster.get_mount_pid(0)]
    former_limit = run_command(*set_limit, "--nproc", "--noheadings", "--output=SOFT", text=True).strip()
    run_command(*set_limit, "--nproc=1:")
    run_command(*AS_NOBODY, sys.executable, "-c", JOB, user_cluster.get_mount(0), user_cluster.get_mount(1))
    assert run_command(*AS_NOBODY, "cat", user_cluster.get_mount(1) / "log") == b"started"
    run_command(*set_limit, f"--nproc={former_limit}:")


@pytest.mark.skipif(os.geteuid() != 0, reason="a user id without other processes requires root")
@pytest.mark.parametrize("command", ["status", "fsck", "mount"])
def test_command_reports_that_it_cannot_start_its_threads(shared_cluster, tmp_path, command):
    user_id = 20000 + os.getpid() % 20000
    arguments = [HLFS_BINARY, "--config", shared_cluster.admin_config, command, *[tmp_path] * (command == "mount")]
    for limit in range(1, 26, 3) if command == "mount" else [1]:
        result = subprocess.run(
            ["setpriv", f"--reuid={user_id}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
             "prlimit", f"--nproc={limit}", *arguments], stderr=subprocess.PIPE, text=True, timeout=120)
        assert (result.returncode, result.stderr.splitlines()[-1][:6]) == (1, "hlfs: "), result.stderr
        assert "thread" in result.stderr or "fork" in result.stderr
