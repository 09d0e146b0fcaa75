"""The durability and the permissions of local copies, by `hlfs sync`, `hlfs get` and fsspec."""
import os
import re
import shutil
import signal
import stat
import subprocess

import pytest

from fault_support import skip_unless_command_succeeds
from fsspec_support import connect_filesystem, unprivileged_directory  # noqa: F401
from local_cluster import HLFS_BINARY, wait_until
from loop_disk import LoopDisk
from test_copy_permissions import ACL_NAME, encode_acl
from test_sync import MIB, Sync, describe_tree, sync  # noqa: F401
from test_sync_removals import create_output_files, pause_sync

DEFAULT_ACL_NAME = "system.posix_acl_default"
USER_ID = 2000


def get_export_command(cluster, method, source, target):
    operands = ["sync", f"hlfs:/{source.name}"] if method == "sync" else ["get", "-r", f"hlfs:/{source.name}/."]
    return [HLFS_BINARY, "--config", cluster.client_config, *operands, target]


def export_tree(cluster, method, source, target):
    if method == "fsspec":
        connect_filesystem(cluster).get(f"/{source.name}/", f"{target}/", recursive=True)
    else:
        subprocess.run(get_export_command(cluster, method, source, target), check=True)


def read_files(root):
    return {path.relative_to(root): path.read_bytes() for path in root.rglob("*") if path.is_file()}


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "disk").mkdir()
    disk = LoopDisk(tmp_path / "image", tmp_path / "disk", 128 * MIB)
    disk.mount()
    yield disk
    disk.unmount()


def restart_disk(disk):
    disk.cut_power()
    disk.unmount()
    disk.mount()


@pytest.mark.parametrize("method", ["sync", "get", "fsspec"])
def test_successful_export_survives_a_power_loss(mounted_cluster, directories, disk, method):
    source, target = directories[0], disk.mount_point / "copy"
    (source / "nested").mkdir()
    for index in range(10):
        (source / f"nested/{index}").write_bytes(os.urandom(50_000))
        os.link(source / f"nested/{index}", source / str(index))
    os.truncate(source / "0", MIB)
    export_tree(mounted_cluster, method, source, target)
    restart_disk(disk)
    assert read_files(target) == read_files(source)


def test_single_file_survives_a_power_loss(mounted_cluster, directories, disk):
    (directories[0] / "file").write_text("content")
    mounted_cluster.run("get", directories[0] / "file", disk.mount_point)
    restart_disk(disk)
    assert (disk.mount_point / "file").read_text() == "content"


@pytest.mark.parametrize("method", ["sync", "get"])
def test_power_loss_during_an_export_leaves_whole_files(mounted_cluster, directories, disk, method):
    """RLIMIT_FSIZE ends the command at its last file. The fsync of another file then commits the journal."""
    source, target = directories[0], disk.mount_point / "copy"
    # Unlike XFS, ext4 otherwise flushes a file that is renamed over another, which hides a missing fsync.
    subprocess.run(["mount", "-o", "remount,noauto_da_alloc", disk.mount_point], check=True)
    (source / "reference").write_text("old")
    export_tree(mounted_cluster, method, source, target)
    for name in ("reference", "sparse"):
        (source / name).write_bytes(os.urandom(50_000))
        os.truncate(source / name, MIB // 2)
    os.link(source / "reference", source / "a")
    (source / "z").mkdir()
    (source / "z/large").write_bytes(bytes(2 * MIB))
    os.link(source / "z/large", source / "z/link")  # `get` copies linked files last.
    command = ["prlimit", f"--fsize={MIB}", "--core=0", *get_export_command(mounted_cluster, method, source, target)]
    assert subprocess.run([*command, "-j", "1"]).returncode == -signal.SIGXFSZ
    with open(disk.mount_point / "log", "w") as log:
        os.fsync(log.fileno())
    restart_disk(disk)
    for name in ("reference", "a", "sparse"):
        assert (target / name).read_bytes() == (source / name).read_bytes(), name


@pytest.mark.native_only
def test_export_sets_the_size_of_a_sparse_file_first(mounted_cluster, directories, tmp_path):
    """XFS preallocates after the end of a growing file, which would fill the next hole."""
    with open(directories[0] / "sparse", "wb") as file:
        file.write(b"first")
        file.seek(16 * MIB)
        file.write(b"last")
    command = get_export_command(mounted_cluster, "sync", directories[0], tmp_path / "copy")
    subprocess.run(["strace", "-f", "-y", "--output", tmp_path / "trace", "--trace=ftruncate,write", *command],
                   check=True)
    assert re.findall(r"(\w+)\(\d+<[^>]*sparse", (tmp_path / "trace").read_text()) == ["ftruncate", "write", "write"]


def test_large_attribute_fails_only_itself(mounted_cluster, directories, disk):
    export = Sync(mounted_cluster, disk.mount_point, directories[0], is_import=False)
    export.source.mkdir()
    for name in "abc":
        (export.source / name).write_text(name)
    os.setxattr(export.source / "a", "user.large", bytes(6000))
    for _ in range(2):
        result = export.run("-j", "1", check=False)
        assert (result.returncode, result.stderr.count("cannot store an extended attribute")) == (1, 1)
        assert read_files(export.target) == read_files(export.source)


def test_sync_restricts_a_directory_before_it_copies_into_it(sync):  # noqa: F811
    sync.run()
    os.chown(sync.source / "empty", 5, 6)
    (sync.source / "empty").chmod(0o730)
    create_output_files(sync.source / "empty/many")
    with pause_sync(sync, sync.target / "empty/many"):
        wait_until(lambda: (sync.target / "empty").stat().st_uid == 5, timeout=20)
        status = (sync.target / "empty").stat()
        assert (stat.S_IMODE(status.st_mode), status.st_gid) == (0o710, 6)
    sync.check_trees()


def test_get_restricts_a_directory_before_it_copies_into_it(mounted_cluster, directories, tmp_path):
    source, target = directories[0], tmp_path / "copy"
    export_tree(mounted_cluster, "get", source, target)
    source.chmod(0o700)
    (source / "large").write_bytes(bytes(2 * MIB))
    command = ["prlimit", f"--fsize={MIB}", "--core=0", *get_export_command(mounted_cluster, "get", source, target)]
    assert (subprocess.run(command).returncode, stat.S_IMODE(target.stat().st_mode)) == (-signal.SIGXFSZ, 0o700)


@pytest.mark.parametrize("method", ["sync", "get", "fsspec"])
def test_copy_inherits_no_acl_that_exposes_it(mounted_cluster, directories, tmp_path, method):
    source, target = directories[0], tmp_path / "copy"
    (source / "nested").mkdir(0o750)
    for name in ("nested/file", "file"):
        (source / name).touch(0o640)
    os.setxattr(tmp_path, DEFAULT_ACL_NAME, encode_acl(5, 5, 5, 5, 0))
    for _ in range(2):
        export_tree(mounted_cluster, method, source, target)
        assert [path for path in target.rglob("*") if ACL_NAME in os.listxattr(path)] == []
    os.getxattr(tmp_path, DEFAULT_ACL_NAME)


def test_export_removes_an_acl_from_an_unchanged_copy(mounted_cluster, directories, tmp_path):
    export = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    export.source.mkdir()
    (export.source / "file").touch()
    (export.source / "file").chmod(0o750)
    export.run()
    os.setxattr(export.target / "file", ACL_NAME, encode_acl(5, 5, 5, 5, 0))
    os.setxattr(export.target, DEFAULT_ACL_NAME, encode_acl(5, 5, 5, 5, 0))
    assert export.count_actions() == (0, 2, 0, 0)
    export.check_trees()


def test_sync_copies_no_acl_of_xfs(sync):  # noqa: F811
    os.setxattr(sync.source / "sparse", "trusted.SGI_ACL_FILE", b"acl")
    assert "lacks an ACL" in sync.run().stderr
    assert os.listxattr(sync.target / "sparse") == []


@pytest.fixture
def start_as_user(mounted_cluster, unprivileged_directory):  # noqa: F811
    """Returns a function that starts `hlfs sync` as a member of group 77."""
    shutil.copy(mounted_cluster.client_config, unprivileged_directory / "client.conf")
    for path in (unprivileged_directory, unprivileged_directory / "client.conf"):
        os.chown(path, USER_ID, USER_ID)
    with open(HLFS_BINARY, "rb") as program:  # The user may lack access to its directory.
        yield lambda *arguments: subprocess.Popen(
            [f"/proc/self/fd/{program.fileno()}", "--config", "client.conf", "sync", *arguments],
            cwd=unprivileged_directory, user=USER_ID, group=USER_ID, extra_groups=[77], pass_fds=[program.fileno()])


def test_user_updates_read_only_entries(mounted_cluster, directories, unprivileged_directory,  # noqa: F811
                                        start_as_user):
    export = Sync(mounted_cluster, unprivileged_directory, directories[0], is_import=False)
    export.source.mkdir()
    for index in range(60):
        (export.source / str(index)).touch(0o444)
    export.source.chmod(0o555)
    processes = [start_as_user(*export.operands, "--part", f"{number}/3") for number in (1, 2, 3)]
    assert [process.wait() for process in processes] == [0] * 3
    os.setxattr(export.source / "0", "user.checksum", b"1")
    assert start_as_user(*export.operands).wait() == 0
    assert os.getxattr(export.target / "0", "user.checksum") == b"1"
    assert [stat.S_IMODE((export.target / name).stat().st_mode) for name in (".", "0")] == [0o555, 0o444]
    assert len(os.listdir(export.target)) == 60


@pytest.mark.parametrize("source_mode, expected_names", [(0o755, ["file"]), (0o700, [])])
def test_user_exports_only_public_files_into_a_public_directory_of_root(
        mounted_cluster, directories, unprivileged_directory, start_as_user, source_mode, expected_names):  # noqa: F811
    export = Sync(mounted_cluster, unprivileged_directory, directories[0], is_import=False)
    for path, mode in [(export.source, source_mode), (export.target, 0o1777)]:
        path.mkdir()
        path.chmod(mode)
    (export.source / "file").touch()
    assert (start_as_user(*export.operands).wait(), os.listdir(export.target)) == (1, expected_names)


@pytest.mark.parametrize("is_import", [True, False])
def test_user_keeps_a_group_of_which_it_is_a_member(mounted_cluster, directories, unprivileged_directory,  # noqa: F811
                                                    start_as_user, is_import):
    copier = Sync(mounted_cluster, unprivileged_directory, directories[0], is_import)
    copier.source.mkdir()
    (copier.source / "file").touch()
    for name, mode in {".": 0o2755, "file": 0o644}.items():
        os.chown(copier.source / name, USER_ID, 77)
        (copier.source / name).chmod(mode)
    assert start_as_user(*copier.operands).wait() == 0
    assert describe_tree(copier.target) == describe_tree(copier.source)


@pytest.mark.parametrize("method", ["sync", "get", "fsspec", "pattern"])
def test_copy_has_the_buffered_writes_of_a_mount(mounted_cluster, directories, tmp_path, method):
    source, target = directories[0], tmp_path / "copy"
    (source / "file").write_bytes(bytes(5 * MIB))
    export_tree(mounted_cluster, "sync", source, target)
    # A child process of this one would close the descriptor, which flushes the writes.
    script = ("import os, sys; file = os.open(sys.argv[1], os.O_WRONLY); os.pwrite(file, b'tail', 5 << 20);"
              "os.pwrite(file, b'head', 0); print(flush=True); sys.stdin.read()")
    with subprocess.Popen(["/usr/bin/python3", "-c", script, source / "file"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        if method == "pattern":
            content, = connect_filesystem(mounted_cluster).cat(f"/{source.name}/f*").values()
        else:
            export_tree(mounted_cluster, method, source, target)
            content = (target / "file").read_bytes()
    assert (content[:4], content[5 * MIB:]) == (b"head", b"tail")


@pytest.fixture
def exfat_directory(tmp_path):
    image, directory = tmp_path / "image", tmp_path / "disk"
    directory.mkdir()
    image.write_bytes(bytes(16 * MIB))
    subprocess.run(["mkfs.exfat", image], check=True)
    skip_unless_command_succeeds("mount", "-t", "exfat-fuse", "-o", "loop", image, directory)
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.parametrize("method", ["sync", "get"])
def test_export_fails_if_its_target_merges_two_names(mounted_cluster, directories, exfat_directory, method):
    for name in [f"{index}{suffix}" for index in range(25) for suffix in "aA\u00f6\u00d6"]:
        (directories[0] / name).write_text(name)
    for target in [exfat_directory / name for name in "1123"]:
        command = get_export_command(mounted_cluster, method, directories[0], target)
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        assert (result.returncode, result.stderr.count(" -> ")) == (1, 50)
        assert [path.read_text() == path.name for path in target.iterdir()] == [True] * 50


@pytest.mark.parametrize("name", ["Sample", "Sample/file"])
def test_repeated_sync_follows_a_change_of_case(mounted_cluster, directories, exfat_directory, name):
    source, target = directories[0], exfat_directory / "copy"
    (source / name).parent.mkdir(exist_ok=True)
    (source / name).write_text("content")
    command = [*get_export_command(mounted_cluster, "sync", source, target), "--delete"]
    subprocess.run(command, check=True)
    (source / "Sample").rename(source / "sample")
    assert subprocess.run(command).returncode == 1 and not list(target.iterdir())
    wait_until(lambda: not (target / "sample").exists())  # The kernel caches each spelling for a second.
    subprocess.run(command, check=True)
    assert read_files(target) == read_files(source)


def test_get_needs_no_locale(mounted_cluster, directories, tmp_path):
    (directories[0] / "file").write_text("content")
    subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /usr/lib/locale && exec "$@"', "sh",
                    *get_export_command(mounted_cluster, "get", directories[0], tmp_path)], check=True)
    assert (tmp_path / "file").read_text() == "content"
