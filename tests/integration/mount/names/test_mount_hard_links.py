"""The names of a file share one kernel inode, and the mount keeps the entries that other mounts are attached to."""
import contextlib
import errno
import mmap
import os
import subprocess

import pytest

from mount_support import MIB, create_files_until_eviction, expect_errno
from test_mount_coherence import run_concurrently
from test_mount_isolation import mount_with_options
from test_mount_permissions import OTHER, switch_user

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount requires root")


def create_linked_file(directory):
    (directory / "reference").write_bytes(b"." * 2 * MIB)
    os.link(directory / "reference", directory / "input")


def test_mappings_of_two_names_share_their_pages(directories):
    first, second = directories
    create_linked_file(first)
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(first / name, "r+b")) for name in ("reference", "input")]
        mappings = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        mappings[0][:2], mappings[1][2:4] = b"AA", b"BB"
        for mapping in mappings:
            mapping.flush()
    assert (second / "reference").read_bytes()[:4] == b"AABB"


def test_descriptor_keeps_its_path(directories):
    first, _ = directories
    create_linked_file(first)
    with open(first / "input", "rb") as file:
        os.close(os.open(first / "reference", os.O_PATH))
        os.stat(first / "input")
        os.rename(first / "reference", first / "input")  # Has no effect.
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(first / "input")
    assert sorted(os.listdir(first)) == ["input", "reference"]


def test_link_succeeds_while_other_names_are_removed(directories):
    def link_repeatedly(directory):
        directory.mkdir()
        for index in range(200):
            os.link(first / "reference", directory / "input")
            if index % 2 == 0:
                os.mknod(directory / "other")
                os.rename(directory / "other", directory / "input")
            os.unlink(directory / "input")

    def stat_repeatedly():
        for _ in range(1000):
            assert 1 <= os.stat(first / "reference").st_nlink <= 3

    first, _ = directories
    (first / "reference").touch()
    run_concurrently(lambda: link_repeatedly(first / "a"), lambda: link_repeatedly(first / "b"), stat_repeatedly)
    assert os.stat(first / "reference").st_nlink == 1


@contextlib.contextmanager
def expect_read_only_bind_mount_to_last(path):
    script = 'mount --bind -o ro "$0" "$0"; echo mounted; read; echo overwritten >"$0"'
    with subprocess.Popen(["unshare", "--mount", "bash", "-ec", script, path], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as container:
        assert container.stdout.readline() == "mounted\n"
        yield
        assert os.strerror(errno.EROFS) in container.communicate("\n", timeout=60)[0]


@requires_root
def test_bind_mount_survives_a_read_on_the_host(directories):
    create_linked_file(directories[0])
    with expect_read_only_bind_mount_to_last(directories[0] / "input"):
        (directories[0] / "input").read_bytes()


@requires_root
def test_bind_mount_survives_a_denied_search(directories):
    run_directory = directories[0] / "private/run 1"
    run_directory.mkdir(parents=True)
    run_directory.parent.chmod(0o700)
    create_linked_file(run_directory)
    with expect_read_only_bind_mount_to_last(run_directory / "input"):
        with contextlib.chdir(directories[0]), switch_user(OTHER):
            expect_errno(errno.EACCES, os.stat, "private/run 1")


@requires_root
def test_bind_mount_survives_eviction(mounted_cluster, directories, tmp_path):
    create_linked_file(directories[0])
    directory = tmp_path / directories[0].name
    with mount_with_options(mounted_cluster, tmp_path, "rw", "--max-inodes", 1):
        with expect_read_only_bind_mount_to_last(directory / "input"):
            create_files_until_eviction(directory)
