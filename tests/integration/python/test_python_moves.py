"""fsspec's mv of a symlink onto a regular file."""
import importlib
import os
import shutil

import fsspec
import pytest

from local_cluster import import_hlfs
from test_symlink_replacement import SYMLINK_CASES, create_symlink_tree

import_hlfs()
importlib.import_module("hlfs.filesystem")


@pytest.mark.parametrize("link_text", [*dict(SYMLINK_CASES), "../data/link"])
def test_moved_symlink_does_not_replace_its_target(mounted_cluster, directories, link_text):
    filesystem = fsspec.filesystem("hlfs", config=str(mounted_cluster.client_config))
    root = directories[0]
    create_symlink_tree(root, link_text)
    os.link(root / "data/file", root / "data/link")
    with pytest.raises(shutil.SameFileError):
        filesystem.mv(f"/{root.name}/work/file", f"/{root.name}/data")
    assert not filesystem.islink(f"/{root.name}/data/file")
    filesystem.mv(f"/{root.name}/work/file", f"/{root.name}/data", force=True)
    assert filesystem.client.readlink(f"/{root.name}/data/file") == link_text
