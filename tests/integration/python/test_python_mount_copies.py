"""fsspec's put and get between a mount and its own cluster."""
import concurrent.futures
import importlib
import os
import shutil
import threading

import fsspec
import pytest

from local_cluster import import_hlfs

import_hlfs()
importlib.import_module("hlfs.filesystem")


class ProgressChecker(fsspec.Callback):
    """Ends the infinite loop of fsspec's put_file for a truncated source."""

    def relative_update(self, inc=1):
        assert inc > 0


@pytest.fixture
def filesystem(mounted_cluster):
    return fsspec.filesystem("hlfs", config=str(mounted_cluster.client_config))


@pytest.mark.parametrize("name", ["file", "hard_link", "symlink"])
@pytest.mark.parametrize("method", ["put", "get"])
def test_copy_of_a_file_to_itself_is_refused(filesystem, directories, method, name):
    root = directories[0]
    (root / "file").write_text("content")
    os.link(root / "file", root / "hard_link")
    (root / "symlink").symlink_to("file")
    with pytest.raises(shutil.SameFileError):
        if method == "put":
            filesystem.put_file(f"{root}/file", f"hlfs://{root.name}/{name}", callback=ProgressChecker())
        else:
            filesystem.get(f"/{root.name}/file", f"{root}/{name}")
    assert (root / "file").read_text() == "content"


def test_copy_through_a_mount_replaces_another_file(filesystem, directories):
    root = directories[0]
    filesystem.pipe({f"/{root.name}/{name}": name.encode() for name in "abc"})
    for name in "bd":
        filesystem.put(f"{root}/a", f"/{root.name}/{name}")
    for name in "ce":
        filesystem.get(f"/{root.name}/a", f"{root}/{name}")
    with filesystem.transaction:  # Writes a temporary file.
        filesystem.put_file(f"{root}/a", f"/{root.name}/a", callback=ProgressChecker())
    assert list(filesystem.cat(f"/{root.name}/*").values()) == [b"a"] * 5


def test_get_to_itself_is_refused_beside_changes_of_the_file(filesystem, directories):
    def change_mode():
        while not has_ended.is_set():
            (directories[1] / "file").chmod(0o644)

    root, has_ended = directories[0], threading.Event()
    (root / "file").write_text("content")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_mode)
        try:
            for _ in range(100):
                with pytest.raises(shutil.SameFileError):
                    filesystem.get(f"/{root.name}/file", f"{root}/file")
        finally:
            has_ended.set()
        changes.result()
    assert (root / "file").read_text() == "content"
