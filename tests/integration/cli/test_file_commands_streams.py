"""`hlfs get` to a descriptor's path, and `hlfs put` of a stream over an existing file."""
import os
import subprocess

import pytest

from local_cluster import HLFS_BINARY
from mount_support import requires_fuse


@pytest.mark.parametrize("target", [
    "/dev/stdout", "/dev/stderr", "/dev/fd/3", "/proc/self/fd/1", "/proc/thread-self/fd/1", "symlink"])
def test_get_to_a_descriptor_keeps_other_output(shared_cluster, tmp_path, target):
    shared_cluster.run("put", "-", "/file", input="data\n")
    (tmp_path / "symlink").symlink_to("/dev/stdout")
    script = '{ echo earlier && "$@" get /file "$0" && echo later; } >log 2>&1 3>&1'
    subprocess.run(["sh", "-c", script, target, HLFS_BINARY, "--config", shared_cluster.client_config],
                   cwd=tmp_path, check=True, timeout=120)
    assert (tmp_path / "log").read_text() == "earlier\ndata\nlater\n"


def test_get_refuses_the_file_of_another_process(shared_cluster, tmp_path):
    shared_cluster.run("put", "-", "/file", input="data\n")
    with open(tmp_path / "log", "w") as log:
        result = shared_cluster.run("get", "/file", f"/proc/{os.readlink('/proc/self')}/fd/{log.fileno()}", check=False)
        log.write("later")
    assert (result.returncode, (tmp_path / "log").read_text()) == (1, "later")
    assert "another process" in result.stderr


@requires_fuse
@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_stream_keeps_the_permissions_of_the_replaced_file(start_cluster):
    cluster = start_cluster(1, mount_count=1)
    path = cluster.get_mount(0) / "file"
    cluster.run("put", "-", "/file", input="old")
    assert path.stat().st_mode & 0o7777 == 0o644
    os.chown(path, 1234, 5678)
    path.chmod(0o4600)
    cluster.run("put", "-", "/file", input="new")
    status = path.stat()
    assert (path.read_text(), status.st_mode & 0o7777, status.st_uid, status.st_gid) == ("new", 0o600, 1234, 5678)


@pytest.mark.parametrize("script", ["echo 1 >a; echo 2 >b", "exec 4>b 3>a; echo 2 >&4; echo 1 >&3"])
def test_put_reads_several_pipes(shared_cluster, tmp_path, script):
    shared_cluster.run("mkdir", "-p", tmp_path)
    shared_cluster.run("put", "-", tmp_path / "a", input="old")
    for name in "ab":
        os.mkfifo(tmp_path / name)
    (tmp_path / "c").write_text("3\n")
    with subprocess.Popen(["sh", "-c", script], cwd=tmp_path) as writer:
        try:
            subprocess.run([HLFS_BINARY, "--config", shared_cluster.client_config, "put", *"abc", tmp_path],
                           cwd=tmp_path, check=True, timeout=120)
        finally:
            writer.kill()
    assert shared_cluster.run("get", *(tmp_path / name for name in "abc"), "-").stdout == "1\n2\n3\n"
