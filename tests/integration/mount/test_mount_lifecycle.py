"""Mounting, unmounting, and the mount's behavior under faults."""
import errno
import fcntl
import os
import pathlib
import signal
import subprocess
import time

import pytest

from local_cluster import HLFS_BINARY, REPOSITORY, create_local_cluster, kill_process, pause_processes, run_hlfs
from local_cluster import wait_until
from mount_support import create_files_until_eviction, expect_errno

MOUNT_TABLE = pathlib.Path("/proc/self/mounts")
HELPER_ENVIRONMENT = {"PATH": f"{os.path.dirname(HLFS_BINARY)}:{os.environ['PATH']}"}


def is_mounted(path):
    return f" {path} " in MOUNT_TABLE.read_text()


@pytest.fixture
def mount_point(tmp_path):
    yield tmp_path
    if is_mounted(tmp_path):
        subprocess.run(["fusermount3", "-u", "-z", tmp_path], check=True)


def test_bad_arguments_are_reported(mounted_cluster, mount_point):
    for arguments, message in [([mount_point / "missing"], "No such file"),
                               ([mounted_cluster.client_config], "Not a directory"),
                               (["-o", "max_read=131072", mount_point], "max_read"),
                               (["-f", "-o", "max_read=131072", mount_point], "max_read"),
                               (["-o", "subtype=archive", mount_point], "subtype"),
                               (["-o", "misspelled", mount_point], "misspelled")]:
        result = mounted_cluster.run("mount", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert "missing.conf" in run_hlfs("mount", "--config", "missing.conf", mount_point, check=False).stderr
    assert not is_mounted(mount_point)


def test_helper_accepts_fstab_options(mounted_cluster, directories, mount_point):
    subprocess.run([REPOSITORY / "packaging/mount.hlfs", mounted_cluster.client_config, mount_point, "-n", "-o",
                    "ro,_netdev,nofail,relatime,nodiratime,x-systemd.automount"], env=HELPER_ENVIRONMENT, check=True)
    assert f"{mounted_cluster.client_config} {mount_point} fuse.hlfs ro," in MOUNT_TABLE.read_text()
    assert directories[0].name in os.listdir(mount_point)
    expect_errno(errno.EROFS, os.mkdir, mount_point / "new")


def test_helper_waits_for_servers_that_start_later(mount_point):
    with create_local_cluster(1) as cluster:
        cluster.run("mkdir", "/present")
        cluster.stop()
        command = [REPOSITORY / "packaging/mount.hlfs", cluster.client_config, mount_point]
        refused = subprocess.run([*command, "-o", "wait=0.1"], env=HELPER_ENVIRONMENT, capture_output=True, text=True)
        assert refused.returncode == 32 and "unreachable" in refused.stderr
        with subprocess.Popen(command, env=HELPER_ENVIRONMENT) as helper:
            with pytest.raises(subprocess.TimeoutExpired):
                helper.wait(timeout=6)  # Past the timeout of `hlfs mount`.
            cluster.start()
        assert helper.returncode == 0
        assert os.listdir(mount_point) == ["present"]
        subprocess.run(["fusermount3", "-u", mount_point], check=True)


def test_sigterm_flushes_and_unmounts(mounted_cluster, directories):
    descriptor = os.open(directories[0] / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"buffered")
    kill_process(mounted_cluster.get_mount_pid(0), signal.SIGTERM)
    expect_errno(errno.ENOTCONN, os.close, descriptor)
    assert not is_mounted(mounted_cluster.get_mount(0))
    assert (directories[1] / "file").read_bytes() == b"buffered"
    mounted_cluster.start()


@pytest.mark.parametrize("ignores_hangup", [False, True])
def test_foreground_mount_flushes_after_losing_its_terminal(mounted_cluster, directories, mount_point, ignores_hangup):
    command = ["env", f"--{'ignore' if ignores_hangup else 'default'}-signal=HUP", HLFS_BINARY, "--config",
               mounted_cluster.client_config, "mount", "-f", mount_point]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: is_mounted(mount_point))
            descriptor = os.open(mount_point / directories[0].name / "file", os.O_CREAT | os.O_WRONLY)
            process.send_signal(signal.SIGPIPE)
            if ignores_hangup:
                process.send_signal(signal.SIGHUP)
                os.listdir(mount_point)
            os.write(descriptor, b"buffered")
        finally:
            process.send_signal(signal.SIGTERM if ignores_hangup else signal.SIGHUP)
    expect_errno(errno.ENOTCONN, os.close, descriptor)
    assert process.returncode == 0 and not is_mounted(mount_point)
    assert (directories[0] / "file").read_bytes() == b"buffered"


def test_lock_of_a_killed_mount_expires(mounted_cluster, directories):
    descriptor = os.open(directories[0] / "file", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    kill_process(mounted_cluster.get_mount_pid(0))
    expect_errno(errno.ENOTCONN, os.close, descriptor)
    with open(directories[1] / "file", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    mounted_cluster.start()


def test_write_fails_after_a_paused_mount_has_lost_its_lock(mounted_cluster, directories):
    descriptor = os.open(directories[0] / "file", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with open(directories[1] / "file", "rb") as file:
        with pause_processes(mounted_cluster.get_mount_pid(0)):
            fcntl.flock(file, fcntl.LOCK_EX)
        expect_errno(errno.EIO, os.write, descriptor, b"unprotected")
        assert file.read() == b""
    # If the mount has sent the write before it noticed the loss, each close repeats the error until an fsync has.
    try:
        os.fsync(descriptor)
    except OSError as error:
        assert error.errno == errno.EIO
    os.close(descriptor)


@pytest.mark.native_only
def test_paused_mount_does_not_resolve_a_renamed_directory(mounted_cluster, directories):
    paused, other = directories
    (other / "old/run").mkdir(parents=True)
    for _ in range(10_000):
        os.stat(paused / "old/run")
    with pause_processes(mounted_cluster.get_mount_pid(0)):
        os.rename(other / "old", other / "new")
    assert not (paused / "old/run").exists()


def test_open_files_and_locks_survive_the_failure_of_each_server(mounted_cluster, directories):
    with open(directories[0] / "log", "ab", buffering=0) as writer, open(directories[1] / "log", "rb") as reader:
        fcntl.flock(writer, fcntl.LOCK_EX)
        for server_id in range(4):
            mounted_cluster.kill_server(server_id)
            writer.write(b"%d" % server_id)
            os.fsync(writer.fileno())
            for index in range(20):
                (directories[1] / f"{server_id}-{index}").touch(exist_ok=False)
            expect_errno(errno.EAGAIN, fcntl.flock, reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
            mounted_cluster.start()
            mounted_cluster.wait_until_healthy()
    assert (directories[1] / "log").read_bytes() == b"0123"
    assert len(os.listdir(directories[0])) == 81


def test_process_that_waits_for_the_cluster_can_be_terminated(mounted_cluster, directories):
    with pause_processes(*map(mounted_cluster.get_server_pid, range(4))):
        process = subprocess.Popen(["stat", directories[0] / "missing"])
        time.sleep(1)
        process.terminate()
        assert process.wait(timeout=60) == -signal.SIGTERM
    mounted_cluster.wait_until_healthy()


def test_old_inodes_are_evicted(mounted_cluster, directories, mount_point, monkeypatch):
    mounted_cluster.run("mount", "--max-inodes", 100, mount_point)
    directory = mount_point / directories[0].name
    monkeypatch.chdir(directory)
    os.mknod("held")
    descriptor = os.open("held", os.O_PATH)
    create_files_until_eviction(directory)
    assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directory / "held")
    os.close(descriptor)
    assert os.getcwd() == str(directory) and os.path.exists("0")
