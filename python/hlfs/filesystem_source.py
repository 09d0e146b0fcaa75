"""Keeps a recursive copy of fsspec within the directories that it has listed."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import os
import pathlib
import posixpath
import time
from typing import Any, Iterator

from .filesystem_transaction import trace_path

_TIMESTAMP_GRANULARITY_SECONDS = 0.02  # Two ticks of a kernel with HZ=100.


def _get_status(filesystem: Any, path: str) -> os.stat_result | None:
    """Returns None for a missing file. `filesystem` is an HlfsFileSystem or the local file system."""
    try:
        return getattr(filesystem, "client", os).stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None


@dataclasses.dataclass(frozen=True)
class ListedDirectory:
    path: str
    inode_number: int
    change_time: float
    parent: ListedDirectory | None = None
    is_subdirectory: bool = True  # False for a source and its ancestors.
    listing_time: float = dataclasses.field(default_factory=time.time)

    def check_identity(self, filesystem: Any) -> None:
        """Raises EBUSY unless `path` still names this directory, or ENOENT if it is a removed subdirectory."""
        status = _get_status(filesystem, self.path)
        if status and status.st_ino == self.inode_number:
            return
        if self.parent:
            self.parent.check_identity(filesystem)
            if not status and self.is_subdirectory:
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self.path)
        # A local inode number also changes by an automount, and on vfat or overlayfs by the eviction of the inode.
        # A replacement changes the st_ctime of this directory or of an ancestor, unless that is of the same clock tick.
        is_local = not hasattr(filesystem, "client")
        is_recent = abs(self.listing_time - self.change_time) < _TIMESTAMP_GRANULARITY_SECONDS
        is_unchanged = status and status.st_ctime == self.change_time and not is_recent
        if not (is_local and (is_unchanged or os.path.ismount(self.path))):
            raise OSError(errno.EBUSY, "the directory was replaced or removed during the copy", self.path)


def resolve_directory(filesystem: Any, path: str) -> ListedDirectory | None:
    """Returns None unless `path` is a directory. Resolves symlinks, so that their later replacement has no effect."""
    if not filesystem.isdir(path) or not (status := _get_status(filesystem, path)):
        return None
    client = getattr(filesystem, "client", None)
    with contextlib.suppress(OSError):  # The resolved path can be too long, or the wrong one, as below /proc/PID/root.
        resolved_path = trace_path(client, path)[-1] if client else os.path.realpath(path)
        if os.path.samestat(status, (client or os).stat(resolved_path)):
            path = resolved_path
    parent = None if client else _list_ancestors(path)
    return ListedDirectory(path, status.st_ino, status.st_ctime, parent, is_subdirectory=False)


def _list_ancestors(path: str) -> ListedDirectory | None:
    """Returns the parent of the local `path`."""
    directory = None
    for ancestor in reversed(pathlib.Path(path).parents):
        status = ancestor.stat()
        directory = ListedDirectory(str(ancestor), status.st_ino, status.st_ctime, directory, is_subdirectory=False)
    return directory


def list_subdirectory(filesystem: Any, path: str, directories: dict[str, ListedDirectory]) -> ListedDirectory:
    """Adds `path` and its parents to `directories`, which has one of its ancestors."""
    if path not in directories:
        parent = list_subdirectory(filesystem, posixpath.dirname(path), directories)
        status = _get_status(filesystem, path)
        if not status:
            return parent
        directories[path] = ListedDirectory(path, status.st_ino, status.st_ctime, parent)
    return directories[path]


def check_removed(filesystem: Any, skipped_paths: list[Any]) -> None:
    """Raises EBUSY if the listed directory of one of `skipped_paths` has another name within its source."""
    missing_paths: dict[str, dict[int, str]] = {}  # By the path of the source and the inode number.
    for directory in {getattr(path, "listed_directory", None) for path in skipped_paths}:
        if directory and not filesystem.isdir(directory.path):
            root = directory
            while root.parent:
                root = root.parent
            missing_paths.setdefault(root.path, {})[directory.inode_number] = directory.path
    for root_path, paths in missing_paths.items():
        for details in filesystem.find(root_path, withdirs=True, detail=True).values():
            if details["ino"] in paths and not details["islink"]:
                raise OSError(errno.EBUSY, "the directory was renamed during the copy", paths[details["ino"]])


@contextlib.contextmanager
def use_listed_path(filesystem: Any, path: Any) -> Iterator[Any]:
    """Yields the path at which to read the source `path`, and raises unless it stayed in its listed directory."""
    directory = getattr(path, "listed_directory", None)
    if directory is None:
        yield path
        return
    directory.check_identity(filesystem)
    try:
        yield type(path)(path.listed_path)
    except FileNotFoundError:  # A recursive copy() ignores this error.
        directory.check_identity(filesystem)
        raise
    directory.check_identity(filesystem)
