"""File commands whose source reaches their target through a mount."""
import contextlib
import os
import shutil
import subprocess

import pytest

from local_cluster import import_hlfs


@pytest.mark.parametrize("is_absolute", [False, True])
@pytest.mark.parametrize("interface", ["coreutils", "command", "fsspec"])
def test_moved_symlink_does_not_replace_its_target(mounted_cluster, directories, interface, is_absolute):
    root = directories[0]
    for name in ("data", "work"):
        (root / name).mkdir()
    (root / "data/file").write_text("content")
    (root / "work/file").symlink_to(root / "data/file" if is_absolute else "../data/file")
    paths = [f"/{root.name}/work/file", f"/{root.name}/data"]
    if interface == "coreutils":
        subprocess.run(["mv", "work/file", "data"], cwd=root, timeout=120)
    elif interface == "command":
        mounted_cluster.run("mv", *paths, check=False)
    else:
        import_hlfs()
        from hlfs.filesystem import HlfsFileSystem
        with contextlib.suppress(shutil.SameFileError):
            HlfsFileSystem(config=str(mounted_cluster.client_config)).mv(*paths)
    assert (directories[1] / "data/file").read_text() == "content"


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("command", ["put", "get"])
def test_recursive_copy_does_not_copy_its_own_output(mounted_cluster, directories, command, is_nested):
    root = directories[0]
    for name in ("run/backups", "backups"):
        (root / name).mkdir(parents=True)
    (root / "run/file").write_text("content")
    source_root, target_root = (root, f"/{root.name}") if command == "put" else (f"/{root.name}", root)
    target = "run/backups" if is_nested else "backups"
    result = mounted_cluster.run(command, "-r", f"{source_root}/run", f"{target_root}/{target}", check=False,
                                 timeout=60)
    assert (result.returncode, (root / target / "run/file").read_text()) == (int(is_nested), "content")
    assert not (root / target / "run/backups/run/backups/run").exists()


@pytest.mark.parametrize("command", ["coreutils", "put", "get"])
def test_copy_onto_itself_keeps_the_file(mounted_cluster, directories, command):
    root, remote = directories
    with open(remote / "log", "ab", buffering=0) as file:
        file.write(b"first\n")
        os.fsync(file.fileno())
        os.fchown(file.fileno(), 1000, 1000)
        os.setxattr(file.fileno(), "user.sample", b"1")
        if command == "coreutils":
            subprocess.run(["cp", root / "log", root], timeout=120)
        else:
            paths = [root / "log", f"/{root.name}"] if command == "put" else [f"/{root.name}/log", root]
            mounted_cluster.run(command, *paths, check=False)
        file.write(b"second\n")
        os.fsync(file.fileno())
    path = root / "log"
    assert (path.read_bytes(), path.stat().st_uid, os.listxattr(path)) == (b"first\nsecond\n", 1000, ["user.sample"])


def test_moved_symlink_chain_through_a_mount_keeps_its_file(mounted_cluster, directories):
    root = directories[0]
    (root / "file").write_text("content")
    (root / "absolute").symlink_to(root / "file")
    (root / "relative").symlink_to("absolute")
    mounted_cluster.run("mv", f"/{root.name}/relative", f"/{root.name}/file", check=False)
    assert not (root / "file").is_symlink()


def test_copy_onto_itself_keeps_a_fifo(mounted_cluster, directories):
    path = directories[0] / "fifo"
    os.mkfifo(path)
    inode_number = path.stat().st_ino
    mounted_cluster.run("put", "-r", path.parent, "/", check=False)
    assert path.stat().st_ino == inode_number


def test_moved_symlink_may_name_a_file_of_another_cluster(mounted_cluster, start_cluster):
    root, other_root = mounted_cluster.get_mount(0), start_cluster(1, 1, 1).get_mount(0)
    for directory in (root, other_root):
        (directory / "sample").write_text("content")
    (root / "symlink").symlink_to(other_root / "sample")
    mounted_cluster.run("mv", "--force", "/symlink", "/sample")
    assert (root / "sample").readlink() == other_root / "sample"


def test_overlapping_sources_do_not_copy_their_output(mounted_cluster, directories):
    root = directories[0]
    (root / "run/out/backups").mkdir(parents=True)
    (root / "run/out/file").write_text("content")
    mounted_cluster.run("put", "-r", root / "run", root / "run/out", f"/{root.name}/run/out/backups", check=False)
    assert len(list(root.rglob("file"))) == 3
