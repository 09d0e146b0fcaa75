"""Another mount changes a file while this one has data that it has not sent yet."""
import errno
import mmap
import os
import pathlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issues import expect_failure
from local_cluster import pause_processes, wait_until
from mount_support import MIB, requires_fuse
from test_mount_mapped_writes import evict_page_bases, mapped_file  # noqa: F401

pytestmark = requires_fuse


def test_slow_flush_keeps_a_later_mtime_of_another_mount(start_cluster):
    """The flush takes longer than the interval between write() and utime()."""
    cluster = start_cluster(1, 2)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    with open(paths[0], "wb", buffering=0) as file, ThreadPoolExecutor() as executor:
        file.write(bytes(3 * MIB))
        time.sleep(0.3)  # The home cannot order the two calls within the transit time of one small message.
        os.utime(paths[1], (1000, 1000))
        with pause_processes(cluster.get_server_pid(0)):
            flush = executor.submit(os.fsync, file.fileno())
            time.sleep(0.9)
        flush.result()
    status = os.stat(paths[1])
    assert (status.st_size, status.st_mtime) == (3 * MIB, 1000)


@pytest.mark.native_only
def test_flush_of_a_distant_mount_keeps_a_later_mtime_of_another_mount(start_cluster):
    """strace delays each message of the writing mount by 100 ms."""
    cluster = start_cluster(1, 2, 1)
    paths = [cluster.get_mount(index) / "file" for index in range(2)]
    pid = cluster.get_mount_pid(0)
    with open(paths[0], "wb", buffering=0) as file, subprocess.Popen(
            ["strace", "--follow-forks", "--output=/dev/null", "--trace=sendto", "--inject=sendto:delay_enter=100ms",
             f"--attach={pid}"]) as tracer:
        try:
            wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in pathlib.Path(f"/proc/{pid}/status").read_text())
            file.write(b"a")
            os.utime(paths[1], (1000, 1000))
            os.fsync(file.fileno())
        finally:
            tracer.terminate()
    assert os.stat(paths[1]).st_mtime == 1000


@pytest.mark.native_only
def test_store_and_foreign_write_share_a_page_whose_base_was_evicted(directories, mapped_file):  # noqa: F811
    _, mapping = mapped_file
    mapping[:1] = b"A"
    evict_page_bases(directories[0])
    with open(directories[1] / "file", "r+b", buffering=0) as other_file:
        os.pwrite(other_file.fileno(), b"B", 1)
    with expect_failure("evicted-base-refuses-stores", errno.EIO, is_intermittent=True):
        mapping.flush()
    with open(directories[1] / "file", "rb") as other_file:
        assert other_file.read(2) == b"AB"


def test_store_of_a_former_value_follows_a_synced_write_of_another_mount(directories):
    """Such a store changes no byte of an outdated page."""
    (directories[0] / "file").write_bytes(b"A")
    stored_values = []
    with open(directories[0] / "file", "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 1) as mapping:
        for _ in range(5):
            with open(directories[1] / "file", "r+b", buffering=0) as other_file:
                other_file.write(b"B")
            mapping[:1] = b"A"
            mapping.flush()
            stored_values.append((directories[1] / "file").read_bytes())
    assert stored_values == [b"A"] * 5


@pytest.mark.parametrize("mount_index", [0, 1])
def test_writeback_of_a_store_keeps_a_later_mtime(directories, mount_index):
    (directories[0] / "file").write_bytes(b"A")
    with open(directories[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
        mapping[:1] = b"B"
        os.utime(directories[mount_index] / "file", (1000, 1000))
    assert (directories[1] / "file").read_bytes() == b"B"
    assert (directories[1] / "file").stat().st_mtime == 1000


def test_open_sees_the_stores_of_a_mapping_that_still_exists(directories, mapped_file):  # noqa: F811
    _, mapping = mapped_file
    for value in b"ABC":
        mapping[0] = mapping[-1] = value
        content = (directories[1] / "file").read_bytes()
        assert (content[0], content[-1]) == (value, value)


def test_store_fails_if_a_paused_mount_has_missed_a_foreign_write(start_cluster):
    cluster = start_cluster(1, 2)
    local, remote = (cluster.get_mount(index) / "file" for index in range(2))
    local.write_bytes(b"A")
    with open(local, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 1) as mapping:
        mapping[:1] = b"A"
        with pause_processes(cluster.get_mount_pid(0)):
            with open(remote, "r+b", buffering=0) as other_file:  # Waits until the delegation has expired.
                other_file.write(b"B")
            mapping[:1] = b"A"
        with pytest.raises(OSError) as error:
            mapping.flush()
        assert error.value.errno == errno.EIO
        mapping[:1] = b"A"
        mapping.flush()
    assert remote.read_bytes() == b"A"
