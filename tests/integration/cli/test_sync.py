"""hlfs sync and hlfs du."""
import json
import os
import pathlib
import random
import shutil
import signal
import stat
import struct
import subprocess

import pytest

from fsspec_support import unprivileged_directory  # noqa: F401
from local_cluster import HLFS_BINARY, pause_processes, wait_until

MIB = 1 << 20
NAME_COUNT = 13  # Of create_tree, with its root.


def create_tree(root):
    for name in ("runs/1", "references", "empty"):
        (root / name).mkdir(parents=True)
    (root / "references/genome").write_bytes(random.Random(0).randbytes(5 * MIB))
    (root / "runs/1/counts").write_text("counts")
    (root / os.fsdecode(b"name\xff\n")).write_text("bytes")
    with open(root / "sparse", "wb") as file:
        file.truncate(64 * MIB)
        file.write(b"start")
    os.link(root / "references/genome", root / "runs/1/genome")
    (root / "latest").symlink_to("runs/1")
    (root / "dangling").symlink_to("/missing")
    os.mkfifo(root / "fifo")
    for index, path in enumerate(sorted(root.rglob("*"))):
        os.lchown(path, 1000 + index, 2000 + index)
    for name, mode in {"runs": 0o2750, "runs/1/counts": 0o4711, "references": 0o555}.items():
        (root / name).chmod(mode)
    os.setxattr(root / "runs", "user.project", b"\0a")
    os.setxattr(root / "references/genome", "user.checksum", b"b")
    os.setxattr(root / "runs/1/counts", "trusted.origin", b"")


def describe_tree(root):
    """Returns all that a sync keeps. A file's first path stands for its identity."""
    description, first_names = {}, {}
    for path in [root, *sorted(root.rglob("*"))]:
        status, name = path.lstat(), str(path.relative_to(root))
        content = path.read_bytes() if stat.S_ISREG(status.st_mode) else path.is_symlink() and os.readlink(path)
        xattrs = {key: os.getxattr(path, key) for key in os.listxattr(path, follow_symlinks=False)}
        description[name] = (status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, hash(content), xattrs,
                             first_names.setdefault(status.st_ino, name))
    return description


class Sync:
    """One direction. Both trees are visible, one of them through a mount."""

    def __init__(self, cluster, local_directory, mounted_directory, is_import):
        self.cluster = cluster
        paths = [local_directory / "tree", mounted_directory / "tree"]
        operands = [str(paths[0]), f"hlfs:/{mounted_directory.name}/tree"]
        self.source, self.target = paths if is_import else reversed(paths)
        self.operands = operands if is_import else operands[::-1]

    def get_command(self, *options):
        return [HLFS_BINARY, "--config", self.cluster.client_config, "sync", *self.operands, *options]

    def run(self, *options, check=True):
        return self.cluster.run("sync", *self.operands, *options, check=check)

    def count_actions(self, *options):
        counts = json.loads(self.run("--json", *options).stdout)
        return tuple(counts[f"{name}_count"] for name in ("copied", "updated", "deleted", "unchanged"))

    def check_trees(self):
        assert describe_tree(self.target) == describe_tree(self.source)


@pytest.fixture(params=["import", "export"])
def sync(request, mounted_cluster, directories, tmp_path):
    sync = Sync(mounted_cluster, tmp_path, directories[0], request.param == "import")
    create_tree(sync.source)
    return sync


def test_sync_keeps_all_metadata_and_then_copies_nothing(sync):
    assert sync.count_actions() == (NAME_COUNT, 0, 0, 0)
    sync.check_trees()
    assert (sync.target / "sparse").stat().st_blocks * 512 < MIB
    assert sync.count_actions() == sync.count_actions("--verify", "--delete") == (0, 0, 0, NAME_COUNT)


def test_sync_changes_metadata_without_a_copy(sync):
    sync.run()
    os.chown(sync.source / "sparse", 5, 6)
    (sync.source / "empty").chmod(0o700)
    os.removexattr(sync.source / "runs/1/counts", "trusted.origin")
    os.setxattr(sync.source / "runs", "user.project", b"other")
    assert sync.count_actions() == (0, 4, 0, NAME_COUNT - 4)
    sync.check_trees()


def test_imported_directory_has_the_usual_limit_of_xattrs(mounted_cluster, directories):
    """The source is on a mount, because a local file system may not store that many."""
    importer = Sync(mounted_cluster, directories[1] / "local", directories[0], is_import=True)
    importer.source.mkdir(parents=True)
    for index in range(256):
        os.setxattr(importer.source, f"user.{index}", b"")
    importer.run()
    importer.check_trees()
    with pytest.raises(OSError, match="No space"):
        os.setxattr(importer.target, "user.256", b"")


def test_sync_follows_changes_of_content_and_links(sync):
    sync.run()
    (sync.source / "references/genome").write_text("shorter")
    os.link(sync.source / "runs/1/counts", sync.source / "empty/counts")
    (sync.source / "latest").unlink()
    (sync.source / "latest").symlink_to("runs/2")
    sync.run()
    sync.check_trees()
    shutil.copy2(sync.source / "runs/1/genome", sync.source / "runs/1/genome.tmp")
    os.rename(sync.source / "runs/1/genome.tmp", sync.source / "runs/1/genome")
    sync.run()
    sync.check_trees()


def test_sync_deletes_only_when_asked(sync):
    sync.run()
    shutil.rmtree(sync.source / "runs")
    (sync.source / "runs").write_text("file")
    for name in ("fifo", "sparse", "latest"):
        (sync.source / name).unlink()
    (sync.source / "sparse").symlink_to("fifo")
    (sync.source / "latest").mkdir()
    names = set(describe_tree(sync.target))
    result = sync.run(check=False)
    assert (result.returncode, result.stderr.count("--delete"), set(describe_tree(sync.target))) == (1, 3, names)
    before = describe_tree(sync.target)
    lines = sorted(sync.run("--delete", "--dry-run").stdout.splitlines())
    assert describe_tree(sync.target) == before
    actions = [line for line in sorted(sync.run("--delete", "-v").stdout.splitlines()) if line.startswith("delete")]
    assert (len(actions), actions) == (6, [line for line in lines if line.startswith("delete")])
    sync.check_trees()


def test_directory_with_a_temporary_name_is_an_extra_entry(sync):
    sync.run()
    (sync.target / ".a.HsQabc/nested").mkdir(parents=True)
    assert (sync.count_actions("--dry-run")[2], sync.count_actions("--delete")[2]) == (0, 2)
    sync.check_trees()


def test_dry_run_creates_no_target(sync):
    assert sync.count_actions("--dry-run") == (NAME_COUNT, 0, 0, 0)
    assert not sync.target.exists()


def test_verification_replaces_a_file_with_other_content(sync):
    sync.run()
    status = (sync.target / "runs/1/genome").stat()
    with open(sync.target / "runs/1/genome", "r+b") as file:
        file.seek(5 * MIB - 7)
        file.write(b"damaged")
    os.utime(sync.target / "runs/1/genome", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert sync.count_actions()[0] == 0
    assert sync.count_actions("--verify")[0] == 2
    sync.check_trees()


def test_concurrent_parts_copy_each_file_once(sync):
    for index in range(30):
        (sync.source / f"runs/{index}.txt").write_text(str(index))
        os.link(sync.source / f"runs/{index}.txt", sync.source / f"empty/{index}")
    commands = [sync.get_command("--json", "--part", f"{number}/3") for number in (1, 2, 3)]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
    byte_counts = [json.loads(process.communicate()[0])["copied_bytes"] for process in processes]
    assert [process.returncode for process in processes] == [0] * 3
    sync.check_trees()
    assert 5 * MIB < sum(byte_counts) < 6 * MIB


def test_sync_after_a_killed_one_removes_its_temporary_files(mounted_cluster, directories, tmp_path):
    sync = Sync(mounted_cluster, tmp_path, directories[0], is_import=False)
    create_tree(sync.source)
    result = subprocess.run(["prlimit", f"--fsize={MIB}", "--core=0", *sync.get_command()])
    assert result.returncode == -signal.SIGXFSZ and list(sync.target.rglob(".*"))
    sync.run()
    sync.check_trees()


def test_sync_reports_a_file_that_moves_into_a_finished_directory(mounted_cluster, directories, tmp_path):
    """The output of --verbose exceeds the pipe's capacity, so the command waits between `a` and `z`."""
    sync = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    for name in ("a", "m", "z"):
        (sync.source / name).mkdir(parents=True)
    for index in range(400):
        (sync.source / "m" / f"{index:0>250}").touch()
    (sync.source / "z/file").touch()
    with subprocess.Popen(sync.get_command("-v", "-j", "1"), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        wait_until((sync.target / "m").exists)
        os.rename(sync.source / "z/file", sync.source / "a/file")
        error_text = process.communicate()[1]
    assert (process.returncode, b"the source changed" in error_text) == (1, True)
    sync.run()
    sync.check_trees()


@pytest.mark.parametrize("source, target", [("", ""), ("", "runs/copy"), ("runs", ""), ("runs/1", "")])
@pytest.mark.parametrize("is_import", [True, False])
def test_sync_between_nested_directories_keeps_its_source(mounted_cluster, directories, is_import, source, target):
    root = directories[0]
    (root / "runs/1").mkdir(parents=True)
    (root / "runs/1/file").write_text("content")
    (root / "other").touch()
    prefixes = [root, f"hlfs:/{root.name}"][::1 if is_import else -1]
    result = mounted_cluster.run("sync", "--delete", f"{prefixes[0]}/{source}", f"{prefixes[1]}/{target}", check=False)
    assert (result.returncode, "contains the other" in result.stderr) == (1, True)
    assert (root / "runs/1/file").read_text() == "content"
    assert sorted(os.listdir(root)) == ["other", "runs"]


def test_sync_reports_an_acl_and_grants_nothing_that_it_denies(mounted_cluster, directories, tmp_path):
    sync = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    sync.source.mkdir()
    (sync.source / "file").touch()
    entries = [(1, 6, -1), (2, 0, 2009), (4, 4, -1), (16, 4, -1), (32, 4, -1)]  # user:2009:--- with mode 644.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(sync.source / "file", "system.posix_acl_access", acl)
    assert "lacks an ACL" in sync.run().stderr
    assert (stat.S_IMODE((sync.target / "file").stat().st_mode), sync.count_actions()) == (0o600, (0, 0, 0, 2))


def test_sync_reports_the_acl_of_an_entry_that_changes_its_type(mounted_cluster, directories, tmp_path):
    sync = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    (sync.source / "run").mkdir(parents=True)
    sync.target.mkdir()
    (sync.target / "run").touch()
    entries = [(1, 6, -1), (2, 0, 2009), (4, 4, -1), (16, 4, -1), (32, 4, -1)]
    for path in (sync.source / "run/file", sync.source / "other"):
        path.touch()
        os.setxattr(path, "system.posix_acl_access",
                    struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    assert json.loads(sync.run("--delete", "--json").stdout)["unsupported_xattr_count"] == 2


def encode_nfs4_acl(text):
    """`text` has the entries of nfs4_getfacl, with spaces between them."""
    value = struct.pack(">I", len(text.split()))
    for entry in text.split():
        kind, flags, principal, permissions = entry.split(":")
        mask = sum({"r": 0x1, "w": 0x2, "x": 0x20}[letter] for letter in permissions)
        value += struct.pack(">4I", "AD".index(kind), 0x8 * ("i" in flags), mask, len(principal))
        value += principal.encode() + bytes(-len(principal) % 4)
    return value


@pytest.mark.parametrize("command", [["sync"], ["put", "-r"]])
def test_import_grants_nothing_that_an_nfs4_acl_denies(mounted_cluster, directories, tmp_path, monkeypatch, command):
    importer = Sync(mounted_cluster, tmp_path, directories[0], is_import=True)
    importer.source.mkdir()
    cases = [("A::OWNER@:rw A::GROUP@:r A::EVERYONE@:r", 0o644, 0o644),
             ("A::OWNER@:rw A::2009:rw A::GROUP@: A::EVERYONE@:", 0o660, 0o600),  # The group's bits are a mask.
             ("A::OWNER@:rw D::2009:r A::GROUP@:r A::EVERYONE@:r", 0o644, 0o600),
             ("A::OWNER@:rw A::GROUP@:r D:g:guests:r A::EVERYONE@:r", 0o644, 0o640),
             ("D::OWNER@:x D:i:2009:rx A::GROUP@:rx D::GROUP@:w A::EVERYONE@:rw", 0o676, 0o656)]
    for index, (acl, mode, _) in enumerate(cases):
        for path, create in [(importer.source / f"file{index}", pathlib.Path.touch),
                             (importer.source / f"directory{index}", pathlib.Path.mkdir)]:
            create(path)
            path.chmod(mode)
            os.setxattr(path, "user.mock_nfs4a", encode_nfs4_acl(acl))
    monkeypatch.setenv("LD_PRELOAD", str(pathlib.Path(HLFS_BINARY).with_name("libnfs4_acl.so")), prepend=":")
    mounted_cluster.run(*command, *importer.operands)
    for index, (acl, _, expected_mode) in enumerate(cases):
        for name in (f"file{index}", f"directory{index}"):
            assert stat.S_IMODE((importer.target / name).stat().st_mode) == expected_mode, (name, acl)
    if command == ["sync"]:
        assert importer.count_actions()[:2] == (0, 0)


def test_user_exports_into_a_read_only_directory(mounted_cluster, directories, unprivileged_directory):  # noqa: F811
    sync = Sync(mounted_cluster, unprivileged_directory, directories[0], is_import=False)
    create_tree(sync.source)
    shutil.copy(mounted_cluster.client_config, unprivileged_directory / "client.conf")
    for path in (unprivileged_directory, unprivileged_directory / "client.conf"):
        os.chown(path, 2000, 2000)

    def count_copies():
        with open(HLFS_BINARY, "rb") as program:  # The user may lack access to its directory.
            command = [f"/proc/self/fd/{program.fileno()}", "--config", "client.conf", "sync", "--json", *sync.operands]
            counts = json.loads(subprocess.check_output(command, cwd=unprivileged_directory, user=2000, group=2000,
                                                        extra_groups=[], pass_fds=[program.fileno()]))
        return counts["copied_count"], counts["updated_count"]

    assert [count_copies(), count_copies()] == [(NAME_COUNT, 0), (0, 0)]
    (sync.source / "references/new").touch()
    assert count_copies() == (1, 1)
    assert stat.S_IMODE((sync.target / "references").stat().st_mode) == 0o555


@pytest.mark.parametrize("arguments", [["a", "b"], ["hlfs:/a", "hlfs:/b"], ["a", "hlfs:"], ["", "hlfs:/a"],
                                       *(["a", "hlfs:/a", "--part", part] for part in ("0/2", "3/2", "1", "1/2x"))])
def test_invalid_arguments_are_usage_errors(mounted_cluster, arguments):
    assert mounted_cluster.run("sync", *arguments, check=False).returncode == 2


def test_missing_source_deletes_nothing(sync):
    sync.run()
    before = describe_tree(sync.target)
    sync.source.rename(sync.source.with_name("renamed"))
    assert (sync.run("--delete", check=False).returncode, describe_tree(sync.target)) == (1, before)


def test_interrupted_put_ends_by_its_signal_and_creates_no_file(mounted_cluster, directories):
    command = [HLFS_BINARY, "--config", mounted_cluster.client_config, "put", "-", f"/{directories[0].name}/file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        wait_until(lambda: os.listdir(directories[0]))
        with pause_processes(process.pid):
            process.terminate()
            process.stdin.close()
    assert (process.returncode, (directories[0] / "file").exists()) == (-signal.SIGTERM, False)


def test_du_counts_each_file_once(mounted_cluster, directories):
    root = directories[0]
    create_tree(root)
    for index in range(200):
        (root / f"empty/{index}").write_text("1")
    tree, file = mounted_cluster.run_json("du", root, f"/{root.name}/sparse")
    assert tree == {"path": str(root), "directory_count": 5, "file_count": 207, "size_bytes": 69 * MIB + 211,
                    "allocated_bytes": 5 * MIB + 211 + file["allocated_bytes"]}
    assert mounted_cluster.run("du", root).stdout.splitlines()[1].split()[2:] == ["207", "5", str(root)]
    assert mounted_cluster.run("du", root / "missing", check=False).returncode == 1
