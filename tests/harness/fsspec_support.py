"""Connections and unprivileged calls for the tests of the fsspec file system."""
import contextlib
import importlib
import os
import pathlib
import tempfile
from typing import Any, Iterator

import fsspec
import pytest

from local_cluster import import_hlfs


def connect_filesystem(cluster: Any, **options: Any) -> Any:
    import_hlfs()
    importlib.import_module("hlfs.filesystem")
    return fsspec.filesystem("hlfs", config=str(cluster.client_config), **options)


@contextlib.contextmanager
def act_as_user(user_id: int) -> Iterator[None]:
    """Changes the effective user of all threads. No mode stops root."""
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


@pytest.fixture
def unprivileged_directory() -> Iterator[pathlib.Path]:
    """Unlike tmp_path, every user can read it."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        yield pathlib.Path(directory)
