"""fsspec calls whose patterns or transactions meet symlinks, missing names and other transactions."""
import contextlib
import importlib
import os

import fsspec
import pytest

from local_cluster import import_hlfs

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.fixture
def filesystem(shared_cluster, tmp_path):
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config))
    filesystem.makedirs(str(tmp_path))
    return filesystem


@pytest.mark.parametrize("has_first_copy", [True, False])
@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_copy_of_a_pattern_stays_inside_the_target(filesystem, tmp_path, method, has_first_copy):
    local = fsspec.filesystem("file")
    source, target = (local if method == "put" else filesystem), (local if method == "get" else filesystem)
    for side, project in ((source, "a"), (target, "b")):
        side.makedirs(f"{tmp_path}/{project}/reference")
        side.pipe_file(f"{tmp_path}/{project}/reference/genome.fa", project.encode())
    source.makedirs(f"{tmp_path}/a/run")
    source.pipe_file(f"{tmp_path}/a/run/counts", b"1")
    (os.symlink if method == "put" else filesystem.symlink)("../reference", f"{tmp_path}/a/run/reference")
    copy_paths = getattr(filesystem, method)
    target_path = f"{tmp_path}/b/run"
    if has_first_copy:
        copy_paths(f"{tmp_path}/a/run", target_path, recursive=True)
    else:
        target.makedirs(f"{tmp_path}/b/run")
    with contextlib.suppress(FileExistsError):
        copy_paths(f"{tmp_path}/a/run/*", target_path, recursive=True)
    assert target.cat_file(f"{tmp_path}/b/run/counts") == b"1"
    assert target.cat_file(f"{tmp_path}/b/reference/genome.fa") == b"b"


@pytest.mark.parametrize("name", ["missing", "missing[1]"])
def test_cat_omits_a_missing_name(filesystem, tmp_path, name):
    filesystem.pipe(f"{tmp_path}/a", b"1")
    assert filesystem.cat([f"{tmp_path}/a", f"{tmp_path}/{name}"], on_error="omit") == {f"{tmp_path}/a": b"1"}


@pytest.mark.parametrize("is_relative", [True, False])
def test_rename_does_not_overtake_a_write_through_a_symlink(filesystem, tmp_path, is_relative):
    filesystem.makedirs(f"{tmp_path}/run")
    filesystem.pipe(f"{tmp_path}/file", b"old")
    filesystem.symlink("../file" if is_relative else f"{tmp_path}/file", f"{tmp_path}/run/link")
    with contextlib.suppress(ValueError):
        with filesystem.transaction:
            filesystem.pipe(f"{tmp_path}/run/link", b"new")
            filesystem.mv(f"{tmp_path}/file", f"{tmp_path}/published")
        assert filesystem.cat(f"{tmp_path}/published") == b"new"


@pytest.mark.parametrize("has_directory", [False, True])
def test_put_to_a_path_with_a_trailing_slash_keeps_each_file(filesystem, tmp_path, has_directory):
    if has_directory:
        filesystem.mkdir(f"{tmp_path}/results")
    for name in "ab":
        (tmp_path / name).write_text(name)
        filesystem.put(f"{tmp_path}/{name}", f"{tmp_path}/results/")
    assert filesystem.cat(f"{tmp_path}/results/*") == {f"{tmp_path}/results/{name}": name.encode() for name in "ab"}


def test_put_honors_maxdepth(filesystem, tmp_path):
    (tmp_path / "source/nested").mkdir(parents=True)
    for name in ("a", "b", "nested/c"):
        (tmp_path / "source" / name).touch()
    filesystem.put(f"{tmp_path}/source", f"{tmp_path}/target", recursive=True, maxdepth=1)
    assert filesystem.find(f"{tmp_path}/target") == [f"{tmp_path}/target/{name}" for name in "ab"]


@pytest.mark.parametrize("pattern", ["*/", "[1i]*/"])
def test_pattern_with_a_trailing_slash_matches_only_directories(filesystem, tmp_path, pattern):
    filesystem.makedirs(f"{tmp_path}/runs/1")
    filesystem.pipe({f"{tmp_path}/runs/1/out": b"1", f"{tmp_path}/runs/index": b"index"})
    pattern = f"{tmp_path}/runs/{pattern}"
    assert filesystem.glob(pattern) == [f"{tmp_path}/runs/1"]
    assert filesystem.expand_path(pattern, recursive=True) == [f"{tmp_path}/runs/1", f"{tmp_path}/runs/1/out"]
    filesystem.rm(pattern, recursive=True)
    with pytest.raises(FileNotFoundError):
        filesystem.rm(pattern, recursive=True)
    assert filesystem.ls(f"{tmp_path}/runs") == [f"{tmp_path}/runs/index"]


def test_glob_of_a_directory_has_no_temporary_names(filesystem, tmp_path):
    filesystem.pipe(f"{tmp_path}/old", b"1")
    expected_paths = filesystem.glob(f"{tmp_path}/")
    with filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/old", b"2")
        assert filesystem.glob(f"{tmp_path}/") == list(filesystem.glob(f"{tmp_path}/", detail=True)) == expected_paths
        filesystem.pipe(f"{tmp_path}/new", b"3")
        with contextlib.suppress(ValueError):  # Later releases of fsspec return the directory itself.
            assert filesystem.glob(f"{tmp_path}/") == [str(tmp_path)]


@pytest.mark.parametrize("method", ["rm", "rm_file", "mv"])
def test_name_with_a_trailing_slash_does_not_remove_a_file(filesystem, tmp_path, method):
    filesystem.pipe(f"{tmp_path}/file", b"1")
    with pytest.raises(NotADirectoryError):
        getattr(filesystem, method)(f"{tmp_path}/file/", *([f"{tmp_path}/moved"] if method == "mv" else []))
    assert filesystem.ls(str(tmp_path)) == [f"{tmp_path}/file"]


@pytest.mark.parametrize("method", ["copy", "get"])
def test_copy_does_not_ignore_maxdepth(filesystem, tmp_path, method):
    filesystem.makedirs(f"{tmp_path}/source/nested")
    filesystem.pipe({f"{tmp_path}/source/{name}": b"" for name in ("a", "b", "nested/c")})
    getattr(filesystem, method)(f"{tmp_path}/source", f"{tmp_path}/target", recursive=True, maxdepth=1)
    copies = (filesystem if method == "copy" else fsspec.filesystem("file")).find(f"{tmp_path}/target")
    assert copies == [f"{tmp_path}/target/{name}" for name in "ab"]


@pytest.mark.parametrize("has_detail", [False, True])
@pytest.mark.parametrize("name", ["lock", "lock[1]"])
def test_glob_of_a_name_that_is_removed_meanwhile(filesystem, monkeypatch, tmp_path, name, has_detail):
    filesystem.touch(f"{tmp_path}/{name}")
    get_details = filesystem.info

    def remove_and_get_details(path, **options):
        filesystem.rm_file(path)
        return get_details(path, **options)

    monkeypatch.setattr(filesystem, "info", remove_and_get_details)
    matches = filesystem.glob(f"{tmp_path}/{name}", detail=has_detail)
    assert list(matches) == filesystem.ls(str(tmp_path))
