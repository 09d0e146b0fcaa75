"""Snapshots through hlfs.Client and fsspec."""
import errno
import importlib
import pickle

import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()


def test_client_and_fsspec_read_a_snapshot(shared_cluster):
    config = str(shared_cluster.client_config)
    live = hlfs.Client(config)
    live.write_bytes("/file", b"old" * 100_000)
    shared_cluster.run("snapshot", "create", "daily")
    live.write_bytes("/file", b"new")

    snapshot = pickle.loads(pickle.dumps(hlfs.Client(config, snapshot="daily")))
    assert snapshot.read_bytes("/file") == b"old" * 100_000
    with pytest.raises(OSError) as raised:
        snapshot.write_bytes("/file", b"other")
    assert raised.value.errno == errno.EROFS
    with pytest.raises(FileNotFoundError, match="no snapshot has the name"):
        hlfs.Client(config, snapshot="missing")

    file_system_type = importlib.import_module("hlfs.filesystem").HlfsFileSystem
    assert file_system_type(config=config).cat("/file") == b"new"
    assert file_system_type(config=config, snapshot="daily").cat("/file") == b"old" * 100_000
