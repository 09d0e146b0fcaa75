"""The buffered writes of a worker that returns late, or whose mount is stopped, leave later changes intact."""
import concurrent.futures
import contextlib
import errno
import fcntl
import os
import socket
import subprocess
import sys

import pytest

from local_cluster import HLFS_BINARY, pause_processes, wait_until
from mount_support import expect_errno, requires_fuse
from test_faults_killed_jobs import RETRY_CONTENT, WORKER_USER_ID, isolate_worker, start_job
from test_faults_network import private_network  # noqa: F401
from test_killed_lock_holder import create_files, pause_two_servers
from test_mount_lifecycle import is_mounted

pytestmark = requires_fuse

CAPABILITIES = "+dac_override,+sys_admin,+sys_ptrace"
WORKER_PREFIX = ["setpriv", f"--euid={WORKER_USER_ID}", f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"]
WRITE = "os.write(descriptor, b'partial')"


@contextlib.contextmanager
def run_worker_mount(cluster, path):
    """Yields the process of a mount whose packets isolate_worker() drops."""
    command = [*WORKER_PREFIX, HLFS_BINARY, "mount", "--foreground", "--config", cluster.client_config, path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, start_new_session=True) as process:
        try:
            wait_until(lambda: os.path.ismount(path))
            yield process
        finally:
            process.terminate()


def run_statement(job):
    job.stdin.write(b"\n")
    assert job.stdout.readline() == b"called\n"


def test_resumed_mount_does_not_overwrite_a_rewritten_file(private_network, start_cluster, tmp_path):  # noqa: F811
    cluster = start_cluster(1, 1)
    other = cluster.get_mount(0)
    statements = {"written": WRITE, "mapped": "import mmap; m = mmap.mmap(os.open(name, os.O_RDWR), 0); m[:3] = b'map'",
                  "untouched": WRITE}
    with run_worker_mount(cluster, tmp_path) as mount, contextlib.ExitStack() as stack:
        for name in statements:
            (other / name).write_bytes(b"former")
        jobs = [stack.enter_context(start_job(tmp_path, *item)) for item in statements.items()]
        run_statement(jobs[1])
        with isolate_worker():
            run_statement(jobs[0])
            run_statement(jobs[2])
            with pause_processes(mount.pid):
                for name in ("written", "mapped"):
                    (other / name).write_bytes(RETRY_CONTENT)
        stack.close()
        with open(tmp_path / "written") as file:
            expect_errno(errno.EIO, os.fsync, file.fileno())
        mount.terminate()
        log = mount.communicate(timeout=120)[1].decode()
    assert [(other / name).read_bytes() for name in statements] == [RETRY_CONTENT, RETRY_CONTENT, b"partial"]
    assert mount.returncode == 1
    assert [name for name in statements if str(tmp_path / name) in log] == ["written", "mapped"]


@pytest.mark.parametrize("is_forced", [False, True])
def test_write_of_a_stopped_mount_does_not_follow_the_retry(private_network, start_cluster, tmp_path,  # noqa: F811
                                                            is_forced):
    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "output"
    path.touch()
    with run_worker_mount(cluster, tmp_path) as mount, start_job(tmp_path, "output", WRITE) as job:
        with isolate_worker():
            run_statement(job)
            job.kill()
            if is_forced:
                subprocess.run(["umount", "--force", "--internal-only", "--no-canonicalize", tmp_path], check=False)
            else:
                mount.terminate()
            job.wait(timeout=60)
            path.write_bytes(RETRY_CONTENT)
        mount.communicate(timeout=120)
    if is_mounted(tmp_path):
        subprocess.run(["umount", "--lazy", "--no-canonicalize", tmp_path], check=True)
    assert (path.read_bytes(), mount.returncode) == (RETRY_CONTENT, 1)


def test_late_overwrites_between_many_changed_records_are_stored(private_network, start_cluster,  # noqa: F811
                                                                 tmp_path):
    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "table"
    path.write_bytes(bytes(400))
    statement = "for offset in range(0, 400, 10): os.pwrite(descriptor, b'1', offset)"
    with run_worker_mount(cluster, tmp_path) as mount, start_job(tmp_path, "table", statement) as job:
        with isolate_worker():
            run_statement(job)
            with open(path, "r+b") as file:  # Waits until the delegation has expired.
                for offset in range(1, 400, 2):
                    os.pwrite(file.fileno(), b"2", offset)
        mount.terminate()
        mount.communicate(timeout=120)
    content = path.read_bytes()
    assert content[1::2] == b"2" * 200
    assert content[::10] == b"1" * 40


@pytest.fixture
def system_log(tmp_path_factory):
    """A socket at /dev/log, in a copy of /dev that only this test's mount namespace has."""
    if os.readlink("/proc/self/ns/mnt") == os.readlink(f"/proc/{os.getppid()}/ns/mnt"):
        pytest.skip("the test has no mount namespace of its own")
    directory = tmp_path_factory.mktemp("dev")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(str(directory / "log"))
        receiver.settimeout(60)
        (directory / "log").chmod(0o666)
        for name in ("fuse", "null", "urandom"):
            (directory / name).touch()
            subprocess.run(["mount", "--bind", f"/dev/{name}", directory / name], check=True)
        subprocess.run(["mount", "--rbind", directory, "/dev"], check=True)
        try:
            yield receiver
        finally:
            subprocess.run(["umount", "--lazy", "/dev", *(path for path in directory.iterdir() if path.name != "log")],
                           check=True)


def test_background_mount_names_a_lost_write_in_the_system_log(private_network, start_cluster, tmp_path,  # noqa: F811
                                                               system_log):
    cluster = start_cluster(1, 1)
    path = cluster.get_mount(0) / "line\nbreak"
    path.touch()
    subprocess.run([*WORKER_PREFIX, HLFS_BINARY, "mount", "--config", cluster.client_config, tmp_path], check=True)
    try:
        with start_job(tmp_path, path.name, WRITE) as job, isolate_worker():
            run_statement(job)
            path.write_bytes(RETRY_CONTENT)
            job.stdin.close()
            subprocess.run(["umount", "--force", "--internal-only", "--no-canonicalize", tmp_path], check=False)
        messages = [system_log.recv(4096).decode() for _ in range(2)]  # The loss, and the failure of the command.
    finally:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", tmp_path], check=False)
    for message in messages:
        assert "hlfs[" in message and f'buffered writes of "{tmp_path}/line\\nbreak"' in message


LOCK_HOLDER_SCRIPT = """
import fcntl, os, subprocess, sys
table = os.open(sys.argv[1] + "/table", os.O_WRONLY)
lock = os.open(sys.argv[1] + "/lock", os.O_RDONLY)
subprocess.run(["flock", str(lock)], pass_fds=[lock], check=True)
input("locked\\n")
for index in range(1, 31):  # Writes that overlap are sent one at a time.
    os.pwrite(table, b"1", 2 * index)
    os.pwrite(table, b"1", 0)
exec(sys.argv[2])
input("called\\n")
"""
RELEASES = {"close": "os.close(lock)", "sigterm": "pass"}


@pytest.mark.parametrize("release", RELEASES)
def test_release_of_a_lock_follows_all_writes_of_its_mount(start_cluster, tmp_path, release):
    cluster = start_cluster(1, 1)
    other = cluster.get_mount(0)
    for name in ("table", "lock"):
        (other / name).write_bytes(bytes(100))
    with open(other / "table", "r+b", buffering=0) as table, open(other / "lock") as lock, \
            run_worker_mount(cluster, tmp_path) as mount, \
            subprocess.Popen([sys.executable, "-uc", LOCK_HOLDER_SCRIPT, tmp_path, RELEASES[release]], bufsize=0,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"locked\n"
        run_statement(holder)
        if release == "sigterm":
            mount.terminate()
        fcntl.flock(lock, fcntl.LOCK_EX)
        table.write(b"2")
        os.fsync(table.fileno())
        holder.communicate(b"\n")
        mount.terminate()
        assert mount.wait(timeout=120) == 0
    assert (other / "table").read_bytes()[:3] == b"2\x001"


def test_record_unlock_does_not_wait_for_the_write_of_another_process(start_cluster):
    cluster = start_cluster(5, 1, shards_per_server=1, voter_count=3)
    available_names, stalled_names = create_files(cluster)
    with concurrent.futures.ThreadPoolExecutor(1) as executor, \
            open(cluster.get_mount(0) / available_names[0]) as lock, \
            start_job(cluster.get_mount(0), stalled_names[0], WRITE) as job:
        fcntl.lockf(lock, fcntl.LOCK_SH)
        with pause_two_servers(cluster):
            run_statement(job)
            executor.submit(fcntl.lockf, lock, fcntl.LOCK_UN).result(timeout=45)
