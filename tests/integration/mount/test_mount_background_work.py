"""The system calls that a mount makes on itself neither keep it busy nor delay their callers."""
import concurrent.futures
import contextlib
import os
import pathlib
import random
import shutil
import signal
import sys
import time

import pytest

from known_issues import expect_failure
from local_cluster import HLFS_BINARY, LocalCluster, pause_processes, wait_until
from mount_support import LIBC
from test_mount_isolation import AS_NOBODY, run_command
from test_mount_isolation import has_fusectl, require_namespaces, user_cluster, user_directory  # noqa: F401
from test_mount_races import start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount requires root")

# Runs its arguments under a seccomp filter that fails clone(CLONE_NEWUSER) with EPERM.
FORBID_USER_NAMESPACES = """
import ctypes, errno, os, struct, sys
LOAD, JUMP_IF_EQUAL, JUMP_IF_SET, RETURN, RETURN_ERRNO, RETURN_ALLOW = 0x20, 0x15, 0x45, 0x06, 0x50000, 0x7fff0000
PR_SET_SECCOMP, SECCOMP_MODE_FILTER, CLONE_NEWUSER = 22, 2, 0x10000000
SYS_CLONE = {"x86_64": 56, "aarch64": 220}[os.uname().machine]
instructions = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 3, SYS_CLONE), (LOAD, 0, 0, 16), (JUMP_IF_SET, 0, 1, CLONE_NEWUSER),
                (RETURN, 0, 0, RETURN_ERRNO | errno.EPERM), (RETURN, 0, 0, RETURN_ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


def has_open_directory(pid: int, name: str) -> bool:
    """Some threads have their own descriptor table. Those with the same descriptors as the process share its table."""
    shared_descriptors = os.listdir(f"/proc/{pid}/fd")
    for directory in pathlib.Path(f"/proc/{pid}/task").glob("*/fd"):
        descriptors = os.listdir(directory)
        if descriptors == shared_descriptors and directory.parent.name != str(pid):
            continue
        for descriptor in descriptors:
            with contextlib.suppress(FileNotFoundError):
                if (directory / descriptor).readlink().name == name:
                    return True
    return False


def unmount_while_open(pid: int, directory: pathlib.Path, unmount=LIBC.umount) -> int | None:
    """Pauses the mount while it has `directory` open, and returns the result of umount, or None after 6 s."""
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        if has_open_directory(pid, directory.name):
            # A thread that waits for a reply does not stop, which pause_processes would wait for.
            os.kill(pid, signal.SIGSTOP)
            try:
                time.sleep(0.1)
                if has_open_directory(pid, directory.name):
                    return unmount(bytes(directory.parent))
            finally:
                os.kill(pid, signal.SIGCONT)
        time.sleep(0.001)
    return None


def unmount_during_repair(cluster, command_prefix: list[str]) -> int:
    first, second = (cluster.get_mount(index) / "scratch" for index in range(2))
    run_command(*command_prefix, "mkdir", "-p", first / "run")
    source = "import os, sys\nos.chdir(sys.argv[1])\nwhile True: os.rename('run', 'new'); os.rename('new', 'run')"
    with start_process(*command_prefix, sys.executable, "-c", source, second):
        for _ in range(10):
            run_command(*command_prefix, "sh", "-c", 'until cd "$0/run" || cd "$0/new"; do :; done; sleep 0.1', first)
            if (result := unmount_while_open(cluster.get_mount_pid(0), first)) is not None:
                return result
    pytest.fail(f"the mount never opened {first}")


def unmount_during_drop(cluster, command_prefix: list[str], unmount=LIBC.umount) -> int:
    """Returns the result of umount for a mount that is paused while it drops the entry of a deleted file."""
    first, second = (cluster.get_mount(index) / "scratch" for index in range(2))
    pid = cluster.get_mount_pid(0)
    for _ in range(10):
        run_command(*command_prefix, "sh", "-c", 'mkdir -p "$0" && cd "$0" && touch $(seq 300)', first)
        run_command(*command_prefix, "find", second, "-type", "f", "-delete")
        if (result := unmount_while_open(pid, first, unmount)) is not None:
            return result
    pytest.fail(f"the mount with pid={pid} never opened {first}")


def has_exited(pid: int) -> bool:
    return not os.path.exists(f"/proc/{pid}/exe")


@pytest.mark.exclusive_processors
def test_unmount_succeeds_while_entries_are_dropped(start_cluster):
    cluster = start_cluster(1, 2)
    pid = cluster.get_mount_pid(0)
    assert unmount_during_drop(cluster, []) == 0
    wait_until(lambda: has_exited(pid))


@pytest.mark.exclusive_processors
def test_unmount_during_a_drop_ends_the_process_in_an_outage(start_cluster):
    def unmount_in_outage(path):
        outage.enter_context(pause_processes(cluster.get_server_pid(0)))
        time.sleep(4)  # The mount's leases expire.
        return LIBC.umount(path)

    cluster = start_cluster(1, 2)
    with contextlib.ExitStack() as outage:
        assert unmount_during_drop(cluster, [], unmount_in_outage) == 0
        wait_until(lambda: has_exited(cluster.get_mount_pid(0)), timeout=60)


@pytest.mark.exclusive_processors
def test_unmount_by_a_user_succeeds_while_entries_are_dropped(user_cluster):  # noqa: F811
    pid = user_cluster.get_mount_pid(0)
    assert unmount_during_drop(user_cluster, AS_NOBODY) == 0
    wait_until(lambda: has_exited(pid))


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_unmount_without_user_namespaces_succeeds_while_entries_are_dropped(user_directory):  # noqa: F811
    command = [*AS_NOBODY, shutil.copy(HLFS_BINARY, user_directory), "cluster"]
    cluster = LocalCluster(user_directory / "cluster")
    try:
        run_command(sys.executable, "-c", FORBID_USER_NAMESPACES, *command, "start", cluster.directory, "--servers", 1,
                    "--mounts", 2)
        result = unmount_during_drop(cluster, AS_NOBODY)
    finally:
        run_command(*command, "stop", cluster.directory)
    with expect_failure("umount-busy-without-user-namespaces", is_intermittent=True):
        assert result == 0


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_unmount_succeeds_during_a_remote_rename(start_cluster):
    cluster = start_cluster(1, 2)
    pid = cluster.get_mount_pid(0)
    assert unmount_during_repair(cluster, []) == 0
    wait_until(lambda: has_exited(pid))


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_unmount_by_a_user_succeeds_during_a_remote_rename(user_cluster):  # noqa: F811
    result = unmount_during_repair(user_cluster, AS_NOBODY)
    with expect_failure("umount-busy-during-remote-rename", is_intermittent=True):
        assert result == 0


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_renames_and_mode_changes_do_not_stall(directories):
    def measure_longest_call(index):
        generator = random.Random(index)
        durations = []
        for _ in range(300):
            first, second = (directories[index % 2] / name for name in generator.sample("abc", 2))
            mode = 0o700 | generator.getrandbits(6)
            for call, *arguments in [(os.mknod, first), (os.chmod, first, mode), (os.rename, first, second)]:
                start_time = time.monotonic()
                with contextlib.suppress(FileNotFoundError, FileExistsError):
                    call(*arguments)
                durations.append(time.monotonic() - start_time)
        return max(durations)

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        assert max(executor.map(measure_longest_call, range(6))) < 2


@pytest.mark.native_only
@pytest.mark.exclusive_processors
def test_unlink_by_a_user_does_not_stall_after_a_remote_chmod(user_cluster):  # noqa: F811
    first, second = map(user_cluster.get_mount, range(2))
    durations = []
    for _ in range(3):
        run_command(*AS_NOBODY, "touch", first / "old")
        run_command(*AS_NOBODY, "sh", "-c", 'cd "$0" && chmod 700 old && mv old new', second)
        start_time = time.monotonic()
        run_command(*AS_NOBODY, "unlink", first / "new")
        durations.append(time.monotonic() - start_time)
    assert min(durations) < 2
