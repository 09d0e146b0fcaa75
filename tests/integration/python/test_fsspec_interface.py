"""fsspec's listings, and the options, callbacks and special targets of its copies."""
import contextlib
import io
import os

import fsspec
import pytest

from test_python_copies import filesystem, select_file_systems  # noqa: F401


class RecordingCallback(fsspec.Callback):
    def __init__(self):
        super().__init__()
        self.branches = {}

    def branch(self, path_1, path_2, kwargs):
        kwargs["callback"] = self.branches[os.path.basename(path_1)] = fsspec.Callback()


def test_negated_class_excludes_its_characters(filesystem, tmp_path):  # noqa: F811
    filesystem.pipe({f"{tmp_path}/sample{name}": b"" for name in "12!"})
    assert filesystem.glob(f"{tmp_path}/sample[!1]") == [f"{tmp_path}/sample{name}" for name in "!2"]


def test_listing_of_pyarrow_includes_a_symlinked_partition(filesystem, tmp_path):  # noqa: F811
    for name in ("table/run=1", "elsewhere"):
        filesystem.makedirs(f"{tmp_path}/{name}")
        filesystem.touch(f"{tmp_path}/{name}/part")
    for name, destination in {"table/run=2": "../elsewhere", "elsewhere/cycle": "../table", "table/root": "/"}.items():
        filesystem.symlink(destination, f"{tmp_path}/{name}")
    found = filesystem.find(f"{tmp_path}/table", withdirs=True, detail=True)
    files = [path for path, details in found.items() if details["type"] == "file"]
    assert files == [f"{tmp_path}/table/run={index}/part" for index in (1, 2)]
    filesystem.rm(filesystem.find(f"{tmp_path}/table"))
    assert filesystem.exists(f"{tmp_path}/elsewhere/part")


def test_walk_honors_on_error(filesystem):  # noqa: F811
    errors = []
    assert list(filesystem.walk("/missing")) == list(filesystem.walk("/missing", on_error=errors.append)) == []
    assert list(map(type, errors)) == [FileNotFoundError]
    with pytest.raises(FileNotFoundError):
        list(filesystem.walk("/missing", on_error="raise"))


def test_cat_of_a_pattern_honors_its_range(filesystem, tmp_path):  # noqa: F811
    filesystem.pipe_file(f"{tmp_path}/file", b"0123456789")
    for start, end in [(2, None), (None, 3), (-4, -1), (-20, 20), (5, 2)]:
        assert filesystem.cat(f"{tmp_path}/*", start=start, end=end) == {f"{tmp_path}/file": b"0123456789"[start:end]}


@pytest.mark.parametrize("method", ["copy", "get", "put"])
def test_one_source_has_several_targets(filesystem, tmp_path, method):  # noqa: F811
    source, target = select_file_systems(filesystem, method)
    source.pipe_file(f"{tmp_path}/reference", b"data")
    targets = [f"{tmp_path}/{name}" for name in "ab"]
    getattr(filesystem, method)([f"{tmp_path}/reference"] * 2, targets)
    assert list(map(target.cat_file, targets)) == [b"data"] * 2


def test_dependent_pairs_are_copied_in_their_order(filesystem, tmp_path):  # noqa: F811
    paths = [f"{tmp_path}/{index}" for index in range(10)]
    filesystem.pipe({path: path.encode() for path in paths})
    filesystem.copy(paths[1:], paths[:-1])
    assert [filesystem.cat_file(path).decode() for path in paths[:-1]] == paths[1:]


@pytest.mark.parametrize("pattern", ["", "/**/*.txt"])
def test_copy_into_its_source_omits_its_own_output(filesystem, tmp_path, pattern):  # noqa: F811
    filesystem.makedirs(f"{tmp_path}/run/nested")
    names = ["a.txt", "nested/\udcff.txt"]
    filesystem.pipe({f"{tmp_path}/run/{name}": b"" for name in names})
    filesystem.copy(f"{tmp_path}/run{pattern}", f"{tmp_path}/run/backup", recursive=not pattern)
    assert filesystem.find(f"{tmp_path}/run/backup") == [f"{tmp_path}/run/backup/{name}" for name in names]


@pytest.mark.parametrize("method", ["get", "put"])
def test_callback_counts_files_and_bytes(filesystem, tmp_path, method):  # noqa: F811
    source, _ = select_file_systems(filesystem, method)
    source.makedirs(f"{tmp_path}/source/nested")
    sizes = {"empty": 0, "small": 5, "large": 9 << 20}
    source.pipe({f"{tmp_path}/source/nested/{name}": b"x" * size for name, size in sizes.items()})
    callback = RecordingCallback()
    getattr(filesystem, method)(f"{tmp_path}/source", f"{tmp_path}/copy", recursive=True, callback=callback)
    assert (callback.size, callback.value) == (3, 3)
    assert {name: (branch.size, branch.value) for name, branch in callback.branches.items()} == {
        name: (size, size) for name, size in sizes.items()}


@pytest.mark.parametrize("method", ["get", "put"])
def test_interrupted_copy_keeps_the_old_file(filesystem, tmp_path, method):  # noqa: F811
    class InterruptingCallback(fsspec.Callback):
        def relative_update(self, inc=1):
            raise KeyboardInterrupt

    source, target = select_file_systems(filesystem, method)
    source.pipe_file(f"{tmp_path}/file", b"x" * (20 << 20))
    target.pipe_file(f"{tmp_path}/file", b"old")
    with pytest.raises(KeyboardInterrupt):
        getattr(filesystem, f"{method}_file")(f"{tmp_path}/file", f"{tmp_path}/file", callback=InterruptingCallback())
    assert (target.find(str(tmp_path)), target.size(f"{tmp_path}/file")) == ([f"{tmp_path}/file"], 3)


def test_exclusive_put_replaces_nothing(filesystem, tmp_path):  # noqa: F811
    for content in ("first", "second"):
        (tmp_path / "file").write_text(content)
        with pytest.raises(FileExistsError) if content == "second" else contextlib.nullcontext():
            filesystem.put_file(tmp_path / "file", f"{tmp_path}/file", mode="create")
    assert filesystem.cat(filesystem.ls(str(tmp_path))) == {f"{tmp_path}/file": b"first"}


def test_get_writes_to_a_file_object_and_to_a_descriptor(filesystem, tmp_path):  # noqa: F811
    filesystem.pipe_file(f"{tmp_path}/file", b"data")
    buffer = io.BytesIO()
    filesystem.get_file(f"{tmp_path}/file", outfile=buffer)
    with open(tmp_path / "log", "wb", buffering=0) as log:
        filesystem.get(f"{tmp_path}/file", f"/dev/fd/{log.fileno()}")
        log.write(b"end")
    assert (buffer.getvalue(), (tmp_path / "log").read_bytes()) == (b"data", b"dataend")
