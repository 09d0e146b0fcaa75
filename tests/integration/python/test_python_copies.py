"""The completeness of fsspec's copies and transactions."""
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


@pytest.mark.parametrize("method", ["copy", "put"])
def test_existing_parent_is_no_pattern(filesystem, tmp_path, method):
    source, _ = select_file_systems(filesystem, method)
    for directory, name in (("run[1]", "own.bam"), ("run1", "other.bam")):
        source.mkdir(f"{tmp_path}/{directory}")
        source.pipe_file(f"{tmp_path}/{directory}/{name}", name.encode())
    getattr(filesystem, method)(f"{tmp_path}/run[1]/*.bam", f"{tmp_path}/target", recursive=True)
    assert filesystem.cat(f"{tmp_path}/target/own.bam") == b"own.bam"
    with pytest.raises(FileNotFoundError):
        getattr(filesystem, method)(f"{tmp_path}/run[1]/other.bam", f"{tmp_path}/target/other.bam")


def test_pattern_below_a_bracketed_directory_removes_only_its_files(filesystem, tmp_path):
    for directory in ("run[1]", "run1"):
        filesystem.mkdir(f"{tmp_path}/{directory}")
        filesystem.pipe_file(f"{tmp_path}/{directory}/a.bam", b"")
    assert list(filesystem.glob(f"{tmp_path}/run[1]/*", detail=True)) == [f"{tmp_path}/run[1]/a.bam"]
    filesystem.rm(f"{tmp_path}/run[1]/*.bam")
    assert filesystem.find(str(tmp_path)) == [f"{tmp_path}/run1/a.bam"]
    assert filesystem.get_mapper(f"{tmp_path}/run[1]").get("a.bam") is None
    with pytest.raises(FileNotFoundError):
        filesystem.cat([f"{tmp_path}/run1/a.bam", f"{tmp_path}/missing[1]"])


def test_get_of_a_missing_source_keeps_the_target(filesystem, tmp_path):
    (tmp_path / "file").write_bytes(b"content")
    with pytest.raises(FileNotFoundError):
        filesystem.get("/missing", f"{tmp_path}/file")
    assert (tmp_path / "file").read_bytes() == b"content"


def test_recursive_copy_into_a_new_directory_is_complete(filesystem, tmp_path):
    names = ["a", "logs/b", "z"]
    filesystem.makedirs(f"{tmp_path}/source/logs")
    filesystem.pipe({f"{tmp_path}/source/{name}": b"" for name in names})
    filesystem.copy(f"{tmp_path}/source/*", f"{tmp_path}/target", recursive=True)
    assert filesystem.find(f"{tmp_path}/target") == [f"{tmp_path}/target/{name}" for name in names]


def test_nested_transaction_is_committed_with_the_outer_one(filesystem, tmp_path):
    with filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/first", b"")
        with filesystem.transaction:
            filesystem.pipe(f"{tmp_path}/inner", b"")
        with pytest.raises(KeyError), filesystem.transaction:
            filesystem.pipe(f"{tmp_path}/discarded", b"")
            raise KeyError
        with pytest.raises(ValueError):
            filesystem.start_transaction()
        filesystem.pipe(f"{tmp_path}/last", b"")
        assert all(name.startswith(".") for name in filesystem.client.listdir(tmp_path))
    assert sorted(filesystem.client.listdir(tmp_path)) == ["first", "inner", "last"]


def test_started_transaction_is_a_context_manager(filesystem, tmp_path):
    with filesystem.start_transaction():
        filesystem.pipe(f"{tmp_path}/file", b"")
    assert filesystem.client.listdir(tmp_path) == ["file"]


@pytest.mark.parametrize("source", ["source", "source/*"])
def test_copy_in_a_transaction_publishes_no_temporary_name(filesystem, tmp_path, source):
    filesystem.mkdir(f"{tmp_path}/source")
    with filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/source/file", b"")
        with pytest.raises(ValueError):
            filesystem.copy(f"{tmp_path}/{source}", f"{tmp_path}/target/", recursive=True)


@pytest.mark.parametrize("method", ["commit", "discard"])
def test_file_leaves_the_transaction_when_it_ends(filesystem, tmp_path, method):
    getattr(filesystem.open(f"{tmp_path}/file", "wb", autocommit=False), method)()
    filesystem.rm(str(tmp_path), recursive=True)
    assert not filesystem.exists(str(tmp_path))


def test_get_creates_the_parents_of_a_file(filesystem, tmp_path):
    filesystem.pipe_file(f"{tmp_path}/file", b"content")
    filesystem.get_file(f"{tmp_path}/file", f"{tmp_path}/target/nested/file")
    assert (tmp_path / "target/nested/file").read_bytes() == b"content"


@pytest.mark.parametrize("name", ["sample[1].bam", "run[1]/sample.bam"])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_copy_of_a_name_with_brackets_creates_a_file(filesystem, tmp_path, method, name):
    source, target = select_file_systems(filesystem, method)
    source.makedirs(f"{tmp_path}/run[1]")
    source.pipe_file(f"{tmp_path}/{name}", b"content")
    getattr(filesystem, method)(f"{tmp_path}/{name}", f"{tmp_path}/output.bam")
    assert target.cat_file(f"{tmp_path}/output.bam") == b"content"


@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_brackets_do_not_change_the_target_of_a_directory(filesystem, tmp_path, method):
    source, target = select_file_systems(filesystem, method)
    copies = []
    for index, name in enumerate(["run1", "run[2]"]):
        source.makedirs(f"{tmp_path}/{name}")
        source.pipe_file(f"{tmp_path}/{name}/counts", b"")
        target.makedirs(archive := f"{tmp_path}/archive{index}")
        getattr(filesystem, method)(f"{tmp_path}/{name}", archive, recursive=True)
        copies.append([path.removeprefix(archive).replace(name, "NAME") for path in target.find(archive)])
    assert copies[0] == copies[1] != []


@pytest.mark.parametrize("method", ["copy", "get"])
def test_list_with_equal_base_names_loses_no_file(filesystem, tmp_path, method):
    source, target = select_file_systems(filesystem, method)
    for name in "ab":
        source.makedirs(f"{tmp_path}/{name}")
        source.pipe_file(f"{tmp_path}/{name}/counts", name.encode())
        target.makedirs(f"{tmp_path}/archive/{name}")
    with pytest.raises(FileExistsError, match="2 sources"):
        getattr(filesystem, method)([f"{tmp_path}/{name}/counts" for name in "ab"], f"{tmp_path}/archive/")
    assert target.find(f"{tmp_path}/archive") == []


@pytest.mark.parametrize("name", ["counts", "new/counts"])
@pytest.mark.parametrize("method", ["copy", "get", "put", "mv"])
def test_targets_that_are_one_name_through_a_symlink_are_refused(filesystem, tmp_path, method, name):
    source, target = select_file_systems(filesystem, method)
    sources = [f"{tmp_path}/a", f"{tmp_path}/b"]
    for path in sources:
        source.pipe_file(path, path.encode())
    target.makedirs(f"{tmp_path}/v2")
    (os.symlink if method == "get" else filesystem.symlink)("v2", f"{tmp_path}/latest")
    with pytest.raises(FileExistsError, match="2 sources"):
        getattr(filesystem, method)(sources, [f"{tmp_path}/v2/{name}", f"{tmp_path}/latest/{name}"])
    assert target.find(f"{tmp_path}/v2") == []
    assert [source.cat_file(path).decode() for path in sources] == sources
