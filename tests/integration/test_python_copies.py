"""What fsspec's recursive copies and transactions keep: symlinks, modes and owners."""
import importlib
import os
import stat

import fsspec
import pytest

from local_cluster import import_hlfs

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.fixture
def filesystem(shared_cluster, tmp_path):
    """Has a directory with the path of `tmp_path`."""
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config))
    filesystem.makedirs(str(tmp_path))
    return filesystem


def select_file_systems(filesystem, method):
    """Returns the source and the target of `method`."""
    local = fsspec.filesystem("file")
    return (local if method == "put" else filesystem), (local if method == "get" else filesystem)


@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_recursive_copy_keeps_symlinks_without_content(filesystem, tmp_path, method):
    source, target = select_file_systems(filesystem, method)
    source.makedirs(f"{tmp_path}/source/run")
    source.pipe_file(f"{tmp_path}/source/run/file", b"content")
    create_symlink = os.symlink if method == "put" else filesystem.symlink
    create_symlink("source", f"{tmp_path}/alias")
    destinations = {"latest": "run", "dangling": "missing", "loop": "loop", "parent": ".."}
    for name, destination in {**destinations, "file": "run/file"}.items():
        create_symlink(destination, f"{tmp_path}/source/{name}")
    getattr(filesystem, method)(f"{tmp_path}/alias", f"{tmp_path}/target", recursive=True)
    read_symlink = os.readlink if method == "get" else filesystem.client.readlink
    assert {name: read_symlink(f"{tmp_path}/target/{name}") for name in destinations} == destinations
    assert not target.islink(f"{tmp_path}/target") and not target.islink(f"{tmp_path}/target/file")
    assert [target.cat(f"{tmp_path}/target/{name}") for name in ("file", "latest/file")] == [b"content"] * 2


@pytest.mark.parametrize("method", ["copy", "get"])
def test_repeated_copy_does_not_write_through_a_copied_symlink(filesystem, tmp_path, method):
    filesystem.mkdir(f"{tmp_path}/source")
    filesystem.symlink("../outside", f"{tmp_path}/source/name")
    for _ in range(2):
        getattr(filesystem, method)(f"{tmp_path}/source", f"{tmp_path}/target", recursive=True)
    filesystem.rm(f"{tmp_path}/source/name")
    filesystem.pipe_file(f"{tmp_path}/source/name", b"content")
    with pytest.raises(FileExistsError):
        getattr(filesystem, method)(f"{tmp_path}/source", f"{tmp_path}/target", recursive=True)
    assert not select_file_systems(filesystem, method)[1].exists(f"{tmp_path}/outside")


def test_symlink_that_a_pattern_matches_is_followed(filesystem, tmp_path):
    filesystem.makedirs(f"{tmp_path}/source/a")
    filesystem.makedirs(f"{tmp_path}/source/b")
    filesystem.pipe_file(f"{tmp_path}/source/b/file", b"content")
    filesystem.symlink(f"{tmp_path}/source/b", f"{tmp_path}/source/a/link")
    filesystem.copy(f"{tmp_path}/source/**", f"{tmp_path}/target", recursive=True)
    assert filesystem.find(f"{tmp_path}/target") == [f"{tmp_path}/target/{name}/file" for name in ("a/link", "b")]


@pytest.mark.parametrize("name", ["file", "link"])
def test_transaction_keeps_the_mode_the_owner_and_a_symlink(filesystem, tmp_path, name):
    filesystem.client.write_bytes(tmp_path / "file", b"old", permissions=0o600)
    filesystem.client.chown(tmp_path / "file", 1234, 5678)
    filesystem.symlink("file", f"{tmp_path}/link")
    with filesystem.transaction, filesystem.open(f"{tmp_path}/{name}", "wb") as file:
        assert stat.S_IMODE(file.raw.stat().st_mode) == 0o600
        file.write(b"new")
    status = filesystem.client.stat(tmp_path / "file")
    assert (stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid) == (0o600, 1234, 5678)
    assert filesystem.islink(f"{tmp_path}/link") and filesystem.cat(f"{tmp_path}/file") == b"new"
