"""Permission checks for ordinary users."""
import contextlib
import errno
import os
import socket
import stat

import pytest

from local_cluster import wait_until
from mount_support import expect_errno, get_working_directory, open_with_io_uring, open_with_openat2

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="switching users requires root")

OWNER, OTHER, PROJECT_GROUP = 2001, 2002, 3000


@contextlib.contextmanager
def switch_user(user_id, groups=()):
    original_groups = os.getgroups()
    os.setgroups(groups)
    os.setresgid(user_id, user_id, 0)
    os.setresuid(user_id, user_id, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)
        os.setgroups(original_groups)


@pytest.fixture(autouse=True)
def enter_directory(directories, monkeypatch):
    """Tests use relative paths, because the ancestors of the mount point belong to root."""
    directories[0].chmod(0o777)
    monkeypatch.chdir(directories[0])


def create_file(path, mode, user_id=OWNER, group_id=PROJECT_GROUP):
    with open(path, "wb") as file:
        file.write(b"content")
    os.chown(path, user_id, group_id)
    os.chmod(path, mode)


def get_mode(path):
    return stat.S_IMODE(os.stat(path).st_mode)


def test_supplementary_group_selects_the_group_bits():
    create_file("file", 0o640)
    with switch_user(OTHER):
        expect_errno(errno.EACCES, os.open, "file", os.O_RDONLY)
        expect_errno(errno.EACCES, os.getxattr, "file", "user.name")
    with switch_user(OTHER, [*range(100, 200), PROJECT_GROUP]):
        os.close(os.open("file", os.O_RDONLY))
        assert not os.access("file", os.W_OK)
        expect_errno(errno.EACCES, os.open, "file", os.O_RDONLY | os.O_TRUNC)
        expect_errno(errno.EACCES, os.truncate, "file", 0)
    assert os.stat("file").st_size == 7


@pytest.mark.native_only
def test_search_permission_is_revoked_at_once_by_another_mount(directories):
    os.makedirs("parent/child")
    with switch_user(OTHER):
        for _ in range(20_000):
            os.stat("parent/child")
    (directories[1] / "parent").chmod(0o700)
    for _ in range(1000):
        os.stat("parent/child")
    with switch_user(OTHER):
        expect_errno(errno.EACCES, os.stat, "parent/child")
        expect_errno(errno.EACCES, os.listdir, "parent")
        expect_errno(errno.EACCES, os.chdir, "parent")


def test_changing_entries_requires_write_permission():
    os.mkdir("directory", 0o755)
    create_file("directory/file", 0o666)
    create_file("outside", 0o666)
    with switch_user(OWNER):
        expect_errno(errno.EACCES, os.mkdir, "directory/new")
        expect_errno(errno.EACCES, os.unlink, "directory/file")
        expect_errno(errno.EACCES, os.link, "outside", "directory/new")
        expect_errno(errno.EACCES, os.rename, "outside", "directory/new")
        expect_errno(errno.EACCES, os.rename, "directory/file", "new")


def test_directory_needs_write_permission_to_get_another_parent():
    os.chmod(".", 0o777)
    with switch_user(OWNER):
        os.makedirs("work/run")
        os.chmod("work/run", 0o555)
        expect_errno(errno.EACCES, os.rename, "work/run", "run")
        os.rename("work/run", "work/final")
        os.chmod("work/final", 0o755)
        os.rename("work/final", "run")


def test_sticky_directory_protects_files_of_other_users():
    os.chmod(".", 0o1777)
    create_file("file", 0o666)
    create_file("own", 0o666, OTHER)
    with switch_user(OTHER):
        expect_errno(errno.EPERM, os.unlink, "file")
        expect_errno(errno.EPERM, os.rename, "file", "new")
        expect_errno(errno.EPERM, os.rename, "own", "file")
        os.rename("own", "new")
    with switch_user(OWNER):
        os.unlink("file")


def test_setgid_directory_passes_on_its_group():
    os.chown(".", 0, PROJECT_GROUP)
    os.chmod(".", 0o2777)
    with switch_user(OWNER):
        os.mkdir("directory")
        os.close(os.open("directory/file", os.O_CREAT | os.O_WRONLY, 0o444))
    assert get_mode("directory") & stat.S_ISGID
    assert (os.stat("directory/file").st_uid, os.stat("directory/file").st_gid) == (OWNER, PROJECT_GROUP)


def test_only_the_owner_changes_attributes():
    create_file("file", 0o666)
    with switch_user(OTHER):
        expect_errno(errno.EPERM, os.chmod, "file", 0o777)
        expect_errno(errno.EPERM, os.utime, "file", (1, 1))
        os.utime("file")
    with switch_user(OWNER, [3001]):
        expect_errno(errno.EPERM, os.chown, "file", OTHER, -1)
        expect_errno(errno.EPERM, os.chown, "file", -1, 3002)
        os.chmod("file", 0o2755)
        assert get_mode("file") == 0o755
        os.chown("file", -1, 3001)


@pytest.mark.parametrize("open_file", [os.open, open_with_openat2, open_with_io_uring])
@pytest.mark.parametrize("mode", [0o600, 0o604, 0o602, 0o606])
def test_fifo_of_another_user_opens_only_in_the_permitted_directions(mode, open_file):
    os.mkfifo("fifo")
    os.chmod("fifo", mode)
    with open("fifo", "r+b", buffering=0), switch_user(OTHER):
        assert get_mode("fifo") == mode
        descriptor = open_file("fifo", os.O_PATH)
        for flags, required_bits in ((os.O_RDONLY, 0o4), (os.O_WRONLY, 0o2), (os.O_RDWR, 0o6)):
            for function, path in ((open_file, "fifo"), (os.open, f"/proc/self/fd/{descriptor}")):
                if mode & required_bits == required_bits:
                    os.close(function(path, flags | os.O_NONBLOCK))
                else:
                    expect_errno(errno.EACCES, function, path, flags | os.O_NONBLOCK)
        os.close(descriptor)
        os.unlink("fifo")


def test_mode_of_a_fifo_applies_to_its_owner():
    with switch_user(OWNER):
        os.mkfifo("fifo", 0o400)
        os.close(os.open("fifo", os.O_RDONLY | os.O_NONBLOCK))
        for open_file in (os.open, open_with_openat2):
            expect_errno(errno.EACCES, open_file, "fifo", os.O_RDWR)
        os.chmod("fifo", 0o600)


def test_path_descriptor_does_not_reach_a_protected_socket():
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("socket")
        server.listen()
        os.chmod("socket", 0o755)
        with switch_user(OTHER):
            descriptor = os.open("socket", os.O_PATH)
            expect_errno(errno.EACCES, client.connect, f"/proc/self/fd/{descriptor}")
        os.close(descriptor)
        client.connect("socket")


def test_denied_search_does_not_break_the_working_directory_of_another_user(directories):
    os.makedirs("private/run")
    os.chmod("private", 0o700)
    descriptor = os.open("private", os.O_PATH)
    os.chdir("private/run")
    with switch_user(OTHER):
        expect_errno(errno.EACCES, lambda: os.stat("run", dir_fd=descriptor))
    os.close(descriptor)
    wait_until(lambda: get_working_directory() == directories[0] / "private/run")


def test_connecting_to_a_socket_requires_write_permission():
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("socket")
        server.listen()
        os.chmod("socket", 0o755)
        with switch_user(OTHER):
            assert stat.S_ISSOCK(os.stat("socket").st_mode)
            expect_errno(errno.EACCES, client.connect, "socket")
        os.chmod("socket", 0o722)
        with switch_user(OTHER):
            client.connect("socket")


def write_byte(flags):
    descriptor = os.open("file", flags)
    os.write(descriptor, b"x")
    os.close(descriptor)


@pytest.mark.parametrize("change_file", [
    lambda: write_byte(os.O_WRONLY),
    lambda: write_byte(os.O_RDWR),
    lambda: os.close(os.open("file", os.O_WRONLY | os.O_TRUNC)),
    lambda: os.truncate("file", 1),
    lambda: os.chown("file", -1, OWNER),
])
def test_change_clears_setuid_and_setgid(change_file):
    create_file("file", 0o6777)
    with switch_user(OWNER):
        change_file()
    assert get_mode("file") == 0o777
