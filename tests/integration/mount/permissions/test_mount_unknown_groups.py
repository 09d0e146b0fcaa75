"""A mount in a PID namespace cannot read the supplementary groups of a caller outside it."""
import errno
import os
import stat
import subprocess
import time

import pytest

from mount_support import expect_errno, requires_fuse
from test_mount_isolation import mount_in_pid_namespace
from test_mount_permissions import OWNER, PROJECT_GROUP, create_file, switch_user

pytestmark = requires_fuse


@pytest.fixture
def remote_directory(start_cluster, tmp_path, monkeypatch):
    """The working directory is the same one on the mount in the PID namespace."""
    cluster = start_cluster(1, 1)
    with mount_in_pid_namespace(cluster, tmp_path), monkeypatch.context() as patch:
        patch.chdir(tmp_path)
        yield cluster.get_mount(0)


def test_descriptor_calls_use_the_groups_after_a_remote_chmod(remote_directory):
    create_file("mode", 0o640)
    create_file("group", 0o640, group_id=OWNER)
    with open("mode") as mode_file, open("group") as group_file:
        for name in ("mode", "group"):
            os.chmod(remote_directory / name, 0o660)
        with switch_user(OWNER, [PROJECT_GROUP]):
            os.fchmod(mode_file.fileno(), 0o2750)
            os.fchown(group_file.fileno(), -1, PROJECT_GROUP)
    assert stat.S_IMODE(os.stat("mode").st_mode) == 0o2750 and os.stat("group").st_gid == PROJECT_GROUP


def test_group_member_truncates_a_file_beside_remote_chmods(remote_directory):
    create_file("file", 0o660, user_id=0)
    command = 'while chmod 661 "$0" && chmod 660 "$0"; do :; done'
    with subprocess.Popen(["sh", "-c", command, remote_directory / "file"]) as changer:
        try:
            deadline = time.monotonic() + 3
            with switch_user(OWNER, [PROJECT_GROUP]):
                while time.monotonic() < deadline:
                    os.truncate("file", 1)
                    os.close(os.open("file", os.O_RDWR))
        finally:
            changer.kill()


@pytest.mark.parametrize("groups, expected_mode", [([PROJECT_GROUP], 0o2750), ([], 0o750)])
def test_setgid_bit_depends_on_the_groups_after_a_remote_chgrp(remote_directory, groups, expected_mode):
    create_file("file", 0o640, group_id=OWNER)
    with open("file") as file:
        os.chown(remote_directory / "file", -1, PROJECT_GROUP)
        with switch_user(OWNER, groups):
            expect_errno(errno.ESTALE, os.fchmod, file.fileno(), 0o2750)
        assert stat.S_IMODE(os.stat(remote_directory / "file").st_mode) == 0o640
        with switch_user(OWNER, groups):
            os.fchmod(file.fileno(), 0o2750)
    assert stat.S_IMODE(os.stat("file").st_mode) == expected_mode
