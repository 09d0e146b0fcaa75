"""Concurrent calls that succeed on a local file system. The mount's own refusals must not reach their callers."""
import concurrent.futures
import contextlib
import errno
import mmap
import os
import random
import signal
import subprocess
import sys
import time

import pytest

from local_cluster import kill_process, pause_processes, wait_until
from mount_support import MIB, expect_errno, requires_fuse

pytestmark = requires_fuse

RENAME_FOREVER = """
import os, sys
source, target = sys.argv[1:]
while True:
    os.rename(source, target)
    source, target = target, source
"""


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def rename_repeatedly(directory, name):
    """Moves `name` between the subdirectories a and b, which takes the kernel lock that a repair needs."""
    return start_process(sys.executable, "-c", RENAME_FOREVER, directory / "a" / name, directory / "b" / name,
                         stderr=subprocess.DEVNULL)


def change_files(directory, index, generator):
    first, second = (directory / name for name in generator.sample("abc", 2))
    (directory / f"temporary-{index}").touch(exist_ok=False)
    os.link(directory / f"temporary-{index}", directory / f"link-{generator.getrandbits(64)}")
    os.rename(directory / f"temporary-{index}", first)
    first.write_bytes(b"content")
    return [lambda: os.rename(first, second), lambda: os.chmod(second, 0o644), first.unlink, second.read_bytes]


def change_directories(directory, _index, generator):
    first, second = (directory / name for name in generator.sample("abc", 2))
    return [first.mkdir, lambda: os.rename(first, second), lambda: os.listdir(second), first.rmdir, second.stat]


@pytest.mark.parametrize("plan_calls", [change_files, change_directories])
def test_writers_on_two_mounts_rotate_the_same_names(directories, plan_calls):
    def run_writer(index):
        generator = random.Random(index)
        for _ in range(40):
            for call in plan_calls(directories[index % 2], index, generator):
                with contextlib.suppress(FileNotFoundError, FileExistsError):
                    call()

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(run_writer, range(6)))


def test_many_working_directories_follow_moves_during_a_pause_of_the_mount(mounted_cluster, directories):
    first, second = directories
    names = [str(index) for index in range(300)]
    (second / "done").mkdir()
    with contextlib.ExitStack() as stack:
        processes = []
        for name in names:
            (second / name).mkdir()
            processes.append(stack.enter_context(start_process("sleep", "infinity", cwd=first / name)))
        with pause_processes(mounted_cluster.get_mount_pid(0)):
            for name in names:
                os.rename(second / name, second / "done" / name)
        expected_paths = [str(first / "done" / name) for name in names]
        wait_until(lambda: [os.readlink(f"/proc/{process.pid}/cwd") for process in processes] == expected_paths)


@pytest.mark.parametrize("is_reachable", [True, False])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_mount_exits_during_repairs(start_cluster, signal_number, is_reachable):
    cluster = start_cluster(1, 2)
    first, second = cluster.get_mount(0), cluster.get_mount(1)
    (second / "a/run").mkdir(parents=True)
    (second / "a/file").touch()
    (second / "b").mkdir()
    with (start_process("sleep", "infinity", cwd=first / "a/run") as holder, rename_repeatedly(first, "file"),
          rename_repeatedly(second, "run")):
        for name in "bab":
            wait_until(lambda name=name: os.readlink(f"/proc/{holder.pid}/cwd") == str(first / name / "run"))
        with pause_processes(*([] if is_reachable else [cluster.get_server_pid(0)])):
            time.sleep(0.1)  # Until a repair waits for the server.
            kill_process(cluster.get_mount_pid(0), signal_number)


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount requires root")
def test_late_mount_refuses_only_paths_through_the_outdated_parent(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, 2)
    second = cluster.get_mount(1)
    for name in ("a/run", "b", "other/links"):
        (second / name).mkdir(parents=True)
    for name in ("a/file", "other/file"):
        (second / name).touch()
    for name in ("a/run/link", "other/links/link"):
        (second / name).symlink_to("../file")
    subprocess.run(["mount", "--bind", cluster.get_mount(0), tmp_path], check=True)
    try:
        subprocess.run(["umount", cluster.get_mount(0)], check=True)  # No repair succeeds without the mount point.
        monkeypatch.chdir(tmp_path / "a/run")
        os.rename(second / "a/run", second / "b/run")
        for path in ("../file", "link", "/proc/self/cwd/../file"):
            expect_errno(errno.ESTALE, os.stat, path)
        expect_errno(errno.ESTALE, os.open, "..", os.O_PATH)
        (cluster.directory / "link").symlink_to("/proc/self/cwd/../file")
        for flags in (os.O_RDONLY, os.O_CREAT | os.O_WRONLY):
            expect_errno(errno.ESTALE, os.open, cluster.directory / "link", flags)
        for path in ("other/links/link", "other/links/../file"):
            os.stat(tmp_path / path)
        for call in (os.link, os.rename, os.symlink):
            expect_errno(errno.ESTALE, call, tmp_path / "other/file", "../new")
        os.setxattr(tmp_path / "other/file", "user.path", b"../file")
        subprocess.run(["cp", "-a", tmp_path / "other", tmp_path / "copy"], check=True)
    finally:
        os.chdir("/")
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def read_through_mapping(path):
    with open(path, "rb", buffering=0) as file:
        file.read(MIB)
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            return mapping[:]


@pytest.mark.parametrize("read_file", [read_through_mapping, lambda path: path.read_bytes()])
def test_file_that_is_read_past_the_page_cache_shows_every_write(directories, read_file):
    first, second = directories
    content = bytearray(random.Random(1).randbytes(2 * MIB))
    (second / "file").write_bytes(content)
    (second / "other").write_bytes(content)
    for index, directory in enumerate([first, second] * 3):
        with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for _ in range(16):  # Makes the mount expect large reads.
                with open(first / "other", "r+b") as other:
                    other.read()
            content[index::4096] = mapping[index::4096] = bytes([index]) * (len(content) // 4096)
            assert read_file(directory / "file") == content
        for _ in range(2):
            assert read_file(first / "file") == content
