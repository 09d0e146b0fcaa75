"""The fsspec file system for hlfs:// URLs."""

from __future__ import annotations

import concurrent.futures
import contextlib
import datetime
import errno
import os
import posixpath
import shutil
import stat
import weakref
from typing import IO, Any, Callable

import fsspec

from .client import Client, make_temporary_path
from .filesystem_file import open_filesystem_file

_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
_BLOCK_BYTES = 4 << 20
_THREAD_COUNT = 32

# fsspec keeps one instance per thread. They share a connection, and so its caches.
_clients: weakref.WeakValueDictionary[tuple[str, float], Client] = weakref.WeakValueDictionary()


def _call_concurrently(function: Callable[..., Any], *argument_lists: Any) -> list[concurrent.futures.Future[Any]]:
    """Returns one finished future for each tuple of arguments."""
    with concurrent.futures.ThreadPoolExecutor(_THREAD_COUNT) as pool:
        return [pool.submit(function, *arguments) for arguments in zip(*argument_lists)]


class HlfsFileSystem(fsspec.AbstractFileSystem):
    """hlfs:///runs/1 and hlfs://runs/1 both name /runs/1. Nothing about names is cached."""

    protocol = "hlfs"
    root_marker = "/"
    blocksize = _BLOCK_BYTES

    def __init__(
        self, config: str | None = None, timeout: float = 300, auto_mkdir: bool = False, **options: Any
    ) -> None:
        """`config` and `timeout` are those of hlfs.Client. With `auto_mkdir`, writing a file creates its parents."""
        super().__init__(**options)
        self.auto_mkdir = auto_mkdir
        key = (os.path.abspath(config or os.environ.get("HLFS_CONFIG") or ""), timeout)
        self.client = _clients.get(key) or _clients.setdefault(key, Client(config, timeout=timeout))

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        return "/" + os.fsdecode(path).removeprefix("hlfs://").strip("/")

    def _prepare_target(self, path: str) -> str:
        path = self._strip_protocol(path)
        if self.auto_mkdir:
            self.makedirs(posixpath.dirname(path), exist_ok=True)
        return path

    def _describe_file(self, path: str, status: os.stat_result) -> dict[str, Any]:
        """Describes the target of a symlink, or the symlink itself if it is dangling."""
        details: dict[str, Any] = {"name": path, "islink": stat.S_ISLNK(status.st_mode)}
        if details["islink"]:
            details["destination"] = self.client.readlink(path)
            if self.client.exists(path):
                status = self.client.stat(path)
        details.update(type=_TYPE_NAMES.get(stat.S_IFMT(status.st_mode), "other"), size=status.st_size)
        details.update(mode=status.st_mode, uid=status.st_uid, gid=status.st_gid, ino=status.st_ino)
        details.update(nlink=status.st_nlink, mtime=status.st_mtime, mtime_ns=status.st_mtime_ns)
        details.update(created=status.st_ctime)  # As in fsspec's local file system on Linux.
        return details

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return self._describe_file(path, self.client.lstat(path))

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            if not detail:
                return sorted(posixpath.join(path, name) for name in self.client.listdir(path))
            files = sorted(self.client.listdir_stat(path).items())
        except NotADirectoryError:
            details = self.info(path)
            return [details if detail else path]
        descriptions = [self._describe_file(posixpath.join(path, name), status) for name, status in files]
        # walk() and find() descend into every "directory", which must not follow a symlink.
        for details in descriptions:
            if details["islink"] and details["type"] == "directory":
                details["type"] = "link"
        return descriptions

    def exists(self, path: str, **options: Any) -> bool:
        return self.client.exists(self._strip_protocol(path))

    def lexists(self, path: str, **options: Any) -> bool:
        return self.exists(path) or self.islink(path)

    def islink(self, path: str) -> bool:
        try:
            return stat.S_ISLNK(self.client.lstat(self._strip_protocol(path)).st_mode)
        except (FileNotFoundError, NotADirectoryError):
            return False

    def isdir(self, path: str) -> bool:
        return self.client.isdir(self._strip_protocol(path))

    def isfile(self, path: str) -> bool:
        return self.client.isfile(self._strip_protocol(path))

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def created(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["created"], datetime.timezone.utc)

    def chmod(self, path: str, mode: int) -> None:
        self.client.chmod(self._strip_protocol(path), mode)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.makedirs(path)
        else:
            self.client.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self.client.makedirs(self._strip_protocol(path), exist_ok=exist_ok)

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def _expand_pattern(self, path: str) -> list[str]:
        """A name that exists is never taken as a glob pattern."""
        try:
            return [self.info(path)["name"]]
        except FileNotFoundError:
            if matches := self.glob(path):
                return matches
            raise

    def rm_file(self, path: str) -> None:
        self.client.unlink(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        if maxdepth is not None:
            raise ValueError(f"maxdepth={maxdepth} is not supported by rm")
        patterns = path if isinstance(path, (list, tuple)) else [path]
        for match in sorted({match for pattern in patterns for match in self._expand_pattern(pattern)}, reverse=True):
            (self.client.rmtree if recursive else self.client.unlink)(match)

    def mv(self, path1: Any, path2: Any, **options: Any) -> None:
        """One atomic rename for each match of `path1`, into `path2` if that is a directory."""
        if isinstance(path2, list):
            for source, target in list(zip(path1, path2, strict=True)):
                self.mv(source, target)
            return
        patterns = path1 if isinstance(path1, list) else [path1]
        sources = [match for pattern in patterns for match in self._expand_pattern(pattern)]
        target = self._prepare_target(path2)
        if sources == [target]:
            return
        is_directory = len(sources) > 1 or str(path2).endswith("/") or self.isdir(target)
        for source in sources:
            self.client.rename(source, posixpath.join(target, posixpath.basename(source)) if is_directory else target)

    def link(self, source: str, target: str) -> None:
        self.client.link(self._strip_protocol(source), self._prepare_target(target))

    def symlink(self, target: str, path: str) -> None:
        self.client.symlink(target, self._prepare_target(path))

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
            return
        if self.exists(path2) and self.info(path1)["ino"] == self.info(path2)["ino"]:
            raise shutil.SameFileError(f"{path1!r} and {path2!r} are the same file")
        with self._open(path1, "rb") as source, self._open(path2, "wb") as target:
            shutil.copyfileobj(source, target, _BLOCK_BYTES)

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        if truncate or not self.exists(path):
            self._open(path, "wb" if truncate else "ab").close()
        else:
            self.client.utime(self._strip_protocol(path))

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        path = self._strip_protocol(path)
        if start is None and end is None:
            return self.client.read_bytes(path)
        with self.client.open(path, "rb", buffering=0) as file:
            if (start or 0) < 0 or (end or 0) < 0:
                start, end, _ = slice(start, end).indices(file.seek(0, os.SEEK_END))
            offset = file.seek(start or 0)
            return file.read(-1 if end is None else max(end - offset, 0))

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **options)
        futures = _call_concurrently(lambda match: self.cat_file(match, **options), paths)
        contents: dict[str, Any] = {}
        for match, future in zip(paths, futures):
            if on_error == "raise" or future.exception() is None:
                contents[match] = future.result()
            elif on_error == "return":
                contents[match] = future.exception()
        return contents

    def pipe(self, path: Any, value: bytes | None = None, **options: Any) -> None:
        if not isinstance(path, dict):
            return super().pipe(path, value, **options)
        for future in _call_concurrently(lambda name: self.pipe_file(name, path[name], **options), path):
            future.result()

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        if mode not in ("overwrite", "create"):
            raise ValueError(f"mode={mode!r}, expected 'overwrite' or 'create'")
        if self._intrans:
            with self.open(path, "xb" if mode == "create" else "wb") as file:
                file.write(value)
        else:
            self.client.write_bytes(self._prepare_target(path), value, exclusive=mode == "create")

    def _open(self, path: str, mode: str = "rb", *, autocommit: bool = True, **options: Any) -> Any:
        if "r" in mode:
            return open_filesystem_file(self, self._strip_protocol(path), mode)
        path = self._prepare_target(path)
        return open_filesystem_file(self, path, mode) if autocommit else self._open_uncommitted(path, mode)

    def _open_uncommitted(self, path: str, mode: str) -> IO[bytes]:
        """For an fsspec transaction: writes under a temporary name, which commit() renames."""
        if "a" in mode:
            raise ValueError("a transaction cannot append to a file")
        if "x" in mode and self.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        temporary_path = make_temporary_path(path)
        file = open_filesystem_file(self, temporary_path, mode.replace("w", "x"))

        def commit_file() -> None:
            try:
                file.close()
                self.client.rename(temporary_path, path, replace="x" not in mode)
            except OSError:
                # Otherwise fsspec 2022 stays in the transaction, and never commits any later write.
                self._intrans = False
                for pending_file in [file, *self.transaction.files]:
                    pending_file.discard()
                raise
            file.path = path

        def discard_file() -> None:
            with contextlib.suppress(OSError):
                file.close()
            with contextlib.suppress(FileNotFoundError):
                self.client.unlink(temporary_path)

        file.commit, file.discard = commit_file, discard_file
        return file


fsspec.register_implementation(HlfsFileSystem.protocol, HlfsFileSystem, clobber=True)
