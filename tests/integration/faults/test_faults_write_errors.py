"""Which calls on a mount report that a buffered write has failed."""
import errno
import os
import subprocess
import tempfile
from unittest import mock

import pytest

from fault_support import skip_unless_command_succeeds
from local_cluster import HLFS_BINARY, create_local_cluster, wait_until
from mount_support import MIB, expect_errno, requires_fuse

pytestmark = requires_fuse


def is_full(path):
    try:
        with open(path, "ab") as file:
            file.write(b"x")
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return True
    return False


@pytest.fixture(scope="module")
def full_mount(tmp_path_factory):
    disk = tmp_path_factory.mktemp("disk")
    skip_unless_command_succeeds("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk)
    try:
        with mock.patch.object(tempfile, "tempdir", str(disk)), create_local_cluster(1, 1) as cluster:
            for name in ("probe", "inherited", "reopened", "get", "ls", "redirected"):
                (cluster.get_mount(0) / name).touch()
            (cluster.get_mount(0) / "source").write_text("content")
            with open(disk / "filler", "wb") as filler:
                usage = os.statvfs(disk)
                os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize - 20 * MIB)
            wait_until(lambda: is_full(cluster.get_mount(0) / "probe"))
            yield cluster.get_mount(0)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.parametrize("arguments", [["get", "/source", "-"], ["ls", "/"]])
def test_command_reports_the_loss_of_its_output(full_mount, arguments):
    command = [HLFS_BINARY, "--config", full_mount.parent.parent / "client.conf", *arguments]
    result = subprocess.run(["sh", "-c", 'exec "$@" >> "$0"', full_mount / arguments[0], *command], capture_output=True)
    assert (result.returncode, b"No space left" in result.stderr) == (1, True)


def test_sync_reports_the_error_that_a_redirection_has_discarded(full_mount):
    script = 'echo lost >> "$0"; sync "$0"'
    result = subprocess.run(["sh", "-c", script, full_mount / "redirected"], capture_output=True)
    assert (result.returncode, b"No space left" in result.stderr) == (1, True)


def test_child_process_does_not_consume_the_error(full_mount):
    with open(full_mount / "inherited", "r+b", buffering=0) as file:
        assert file.write(b"lost") == 4
        subprocess.run(["true"], check=True)
        expect_errno(errno.ENOSPC, os.close, os.dup(file.fileno()))
        expect_errno(errno.ENOSPC, os.fsync, file)


def test_fsync_of_a_later_descriptor_reports_the_error(full_mount):
    descriptor = os.open(full_mount / "reopened", os.O_WRONLY)
    try:
        assert os.write(descriptor, b"lost") == 4
        with open(full_mount / "reopened", "rb") as file:
            expect_errno(errno.ENOSPC, os.fsync, file)
    finally:
        expect_errno(errno.ENOSPC, os.close, descriptor)
