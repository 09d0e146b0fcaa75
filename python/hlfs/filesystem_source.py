"""Keeps a recursive copy of fsspec within the directories that it has listed."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import os
from typing import Any, Iterator

from .filesystem_transaction import trace_path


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

    def check_identity(self, filesystem: Any) -> None:
        """Raises EBUSY unless `path` still names this directory, or ENOENT if it is a removed subdirectory."""
        status = _get_status(filesystem, self.path)
        if status and status.st_ino == self.inode_number:
            return
        if self.parent:
            self.parent.check_identity(filesystem)
            if not status:
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self.path)
        # A local inode number also changes by an automount, and on vfat or overlayfs by the eviction of the inode.
        is_local = not hasattr(filesystem, "client")
        if not (is_local and status and (status.st_ctime == self.change_time or os.path.ismount(self.path))):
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
    return ListedDirectory(path, status.st_ino, status.st_ctime)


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
