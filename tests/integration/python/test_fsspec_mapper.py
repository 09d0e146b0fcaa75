"""The removal of keys through fsspec's key-value interface."""
import pickle

import fsspec
import pytest

from test_python_copies import filesystem  # noqa: F401


def test_clear_keeps_a_symlink_that_is_the_root(filesystem, tmp_path):  # noqa: F811
    filesystem.makedirs(f"{tmp_path}/store")
    filesystem.symlink("store", f"{tmp_path}/link")
    mapper = filesystem.get_mapper(f"{tmp_path}/link")
    mapper.update({"key": b"1", "nested/key": b"2"})
    mapper.clear()
    assert (filesystem.ls(f"{tmp_path}/store"), filesystem.islink(f"{tmp_path}/link")) == ([], True)


def test_clear_refuses_the_root_of_the_file_system(filesystem):  # noqa: F811
    with pytest.raises(OSError, match="refusing to remove the root"):
        pickle.loads(pickle.dumps(filesystem.get_mapper())).clear()


def test_missing_name_is_no_pattern(filesystem, tmp_path):  # noqa: F811
    mapper = filesystem.get_mapper(str(tmp_path))
    mapper["store1/key"] = b"1"
    filesystem.get_mapper(f"{tmp_path}/store[1]").clear()
    with pytest.raises(KeyError):
        del mapper["store1/*"]
    assert dict(mapper) == {"store1/key": b"1"}


@pytest.mark.parametrize("key", ["sample[1]", "sample*"])
@pytest.mark.parametrize("method", ["__getitem__", "pop", "getitems", "delitems"])
def test_missing_key_is_no_pattern(filesystem, tmp_path, method, key):  # noqa: F811
    mapper = filesystem.get_mapper(str(tmp_path))
    mapper.update({"sample1": b"1", "other": b"2"})
    with pytest.raises(FileNotFoundError if method == "delitems" else KeyError):
        getattr(mapper, method)(["other", key] if method.endswith("items") else key)
    assert mapper.getitems([key, "sample1", "other"], on_error="omit") == {"sample1": b"1", "other": b"2"}
    assert isinstance(mapper.getitems([key], on_error="return")[key], KeyError)
    mapper[key] = b"3"
    mapper.delitems([key, "other", key])
    assert (dict(mapper), mapper.pop(key, b"default")) == ({"sample1": b"1"}, b"default")


@pytest.mark.parametrize("method, arguments", [("clear", []), ("pop", ["key"]), ("__delitem__", ["key"])])
def test_removal_raises_its_error(filesystem, tmp_path, method, arguments):  # noqa: F811
    mapper = filesystem.get_mapper(str(tmp_path))
    mapper["key"] = b"1"
    with filesystem.transaction, pytest.raises(ValueError):
        mapper["key"] = b"2"
        getattr(mapper, method)(*arguments)


def test_mapper_of_a_url_raises_the_error_of_clear(shared_cluster, filesystem, tmp_path):  # noqa: F811
    mapper = fsspec.get_mapper(f"hlfs://{tmp_path}", config=str(shared_cluster.client_config))
    with mapper.fs.transaction, pytest.raises(ValueError):
        mapper["sample1"] = b"1"
        mapper.clear()
    with pytest.raises(KeyError):
        del mapper["sample[1]"]
    assert list(mapper) == ["sample1"]
    assert type(pickle.loads(pickle.dumps(fsspec.get_mapper("memory://store")))) is fsspec.FSMap
