"""fsspec transactions that mix start_transaction() with `with` blocks."""
import importlib

import fsspec
import pytest

from local_cluster import import_hlfs

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.fixture
def filesystem(shared_cluster, tmp_path):
    filesystem = fsspec.filesystem("hlfs", config=str(shared_cluster.client_config), skip_instance_cache=True)
    filesystem.makedirs(str(tmp_path))
    return filesystem


@pytest.mark.parametrize("earlier_names", [[], ["first"]])
@pytest.mark.parametrize("commits", [False, True])
def test_block_inside_a_started_transaction_ends_with_it(filesystem, tmp_path, earlier_names, commits):
    transaction = filesystem.start_transaction()
    filesystem.pipe({f"{tmp_path}/{name}": b"" for name in earlier_names})
    with filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/inner", b"")
    with pytest.raises(KeyError), filesystem.transaction:
        filesystem.pipe(f"{tmp_path}/discarded", b"")
        raise KeyError
    filesystem.pipe(f"{tmp_path}/last", b"")
    assert filesystem.glob(f"{tmp_path}/[a-z]*") == []
    filesystem.end_transaction() if commits else transaction.complete(commit=False)
    assert sorted(filesystem.client.listdir(tmp_path)) == ([*earlier_names, "inner", "last"] if commits else [])


def test_start_inside_an_empty_block_is_refused(filesystem):
    with filesystem.transaction, pytest.raises(ValueError):
        filesystem.start_transaction()


def test_block_commits_a_transaction_that_was_restarted_inside_it(filesystem, tmp_path):
    with filesystem.transaction:
        filesystem.end_transaction()
        filesystem.start_transaction()
        filesystem.pipe(f"{tmp_path}/file", b"")
    assert filesystem.client.listdir(tmp_path) == ["file"]
