"""fsspec's mv of a symlink onto the file that it names."""
import contextlib
import importlib
import os
import shutil

import fsspec
import pytest

from local_cluster import import_hlfs
from test_symlink_replacement import SYMLINK_CASES, create_symlink_tree

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.mark.parametrize("link_text, is_refused", [*SYMLINK_CASES, ("../data/link", False)])
def test_moved_symlink_does_not_replace_its_target(mounted_cluster, directories, link_text, is_refused):
    filesystem = fsspec.filesystem("hlfs", config=str(mounted_cluster.client_config))
    root = directories[0]
    create_symlink_tree(root, link_text)
    os.link(root / "data/file", root / "data/link")
    with pytest.raises(shutil.SameFileError) if is_refused else contextlib.nullcontext():
        filesystem.mv(f"/{root.name}/work/file", f"/{root.name}/data")
    assert filesystem.islink(f"/{root.name}/data/file") != is_refused
