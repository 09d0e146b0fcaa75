"""Snapshots through hlfs.Client and fsspec."""
import errno
import importlib
import os
import pickle

import pytest

from local_cluster import import_hlfs

hlfs = import_hlfs()


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def test_client_and_fsspec_read_a_snapshot(shared_cluster):
    config = str(shared_cluster.client_config)
    live = hlfs.Client(config)
    live.write_bytes("/file", b"old" * 100_000)
    shared_cluster.run("snapshot", "create", "daily")
    live.write_bytes("/file", b"new")

    snapshot = pickle.loads(pickle.dumps(hlfs.Client(config, snapshot="daily")))
    assert snapshot.read_bytes("/file") == b"old" * 100_000
    assert get_errno(snapshot.write_bytes, "/file", b"other") == errno.EROFS
    assert get_errno(snapshot.open, "/file", "r+b") == errno.EROFS
    with pytest.raises(FileNotFoundError, match="no snapshot has the name"):
        hlfs.Client(config, snapshot="missing")

    file_system_type = importlib.import_module("hlfs.filesystem").HlfsFileSystem
    assert file_system_type(config=config).cat("/file") == b"new"
    assert file_system_type(config=config, snapshot="daily").cat("/file") == b"old" * 100_000


def test_copies_of_a_client_never_read_a_later_snapshot_with_its_name(shared_cluster):
    config = str(shared_cluster.client_config)
    file_system_type = importlib.import_module("hlfs.filesystem").HlfsFileSystem
    live = hlfs.Client(config)
    live.write_bytes("/rotated", b"old")
    shared_cluster.run("snapshot", "create", "nightly")
    client = hlfs.Client(config, snapshot="nightly")
    file_system = file_system_type(config=config, snapshot="nightly")
    client_pickle, file_system_pickle = pickle.dumps(client), pickle.dumps(file_system)
    assert pickle.loads(file_system_pickle).cat("/rotated") == b"old"
    shared_cluster.run("snapshot", "delete", "nightly")
    live.write_bytes("/rotated", b"new")
    shared_cluster.run("snapshot", "create", "nightly")

    assert get_errno(pickle.loads, client_pickle) == errno.ESTALE
    child_pid = os.fork()
    if child_pid == 0:
        try:
            errnos = {get_errno(client.read_bytes, "/rotated"),
                      get_errno(lambda: pickle.loads(file_system_pickle).cat("/rotated"))}
            os._exit(0 if errnos == {errno.ESTALE} else 1)
        finally:
            os._exit(2)
    assert os.waitpid(child_pid, 0)[1] == 0
    assert file_system_type(config=config, snapshot="nightly").cat("/rotated") == b"new"
