"""The fsspec file system for hlfs:// URLs."""

from __future__ import annotations

import concurrent.futures
import datetime
import errno
import io
import os
import posixpath
import shutil
import stat
import threading
import weakref
from typing import Any, Callable, Iterator

import fsspec

from .client import Client
from .filesystem_copy import CopyRequest
from .filesystem_file import FileSystemFile
from .filesystem_mapper import register_mapper
from .filesystem_operands import OperandPlanner, group_equal_targets, raise_shared_target
from .filesystem_pattern import (
    Pattern, check_maxdepth, expand_arguments, find_existing_matches, has_trailing_slash, is_single_path)
from .filesystem_progress import CopyProgress
from .filesystem_transaction import StartedTransaction, Transaction, UncommittedFile
from .filesystem_tree import ClusterTree, DetailedClusterTree, LocalTree, Tree
from .layered_file import LayeredFile, add_text_layer

_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
_BLOCK_BYTES = 4 << 20
_THREAD_COUNT = 32
_MAXIMUM_BATCH_SIZE = 1024

# fsspec keeps one instance per thread. They share a connection, and so its caches.
_clients: weakref.WeakValueDictionary[tuple[str, float, str | None], Client] = weakref.WeakValueDictionary()


def _call_concurrently(function: Callable[[str], Any], paths: Any) -> list[concurrent.futures.Future[Any]]:
    """Returns one finished future for each path. ThreadPoolExecutor refuses work after the main thread has ended."""
    futures: list[concurrent.futures.Future[Any]] = [concurrent.futures.Future() for _ in paths]
    calls = iter(list(zip(paths, futures)))

    def run_calls() -> None:
        for path, future in calls:
            try:
                future.set_result(function(path))
            except BaseException as error:
                future.set_exception(error)

    threads: list[threading.Thread] = []
    try:
        for _ in futures[:_THREAD_COUNT]:
            thread = threading.Thread(target=run_calls)
            thread.start()
            threads.append(thread)
    except RuntimeError:  # The process is at its limit of threads. Those that have started make all calls.
        if not threads:
            raise
    for thread in threads:
        thread.join()
    return futures


def _check_trailing_slash(filesystem: Any, path: Any) -> None:
    if has_trailing_slash(path) and not filesystem.isdir(path) and filesystem.lexists(path):
        raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), path)


def _is_exclusive_mode(mode: str) -> bool:
    if mode not in ("overwrite", "create"):
        raise ValueError(f"mode={mode!r}, expected 'overwrite' or 'create'")
    return mode == "create"


def _check_copy_options(options: dict[str, Any]) -> None:
    """fsspec passes the other options of a copy to open(). Only these would change the result."""
    for name, default in (("compression", None), ("autocommit", True)):
        if options.get(name, default) != default:
            raise ValueError(f"{name}={options[name]!r} is not supported by copies; use open()")


class SymlinkReplacementError(FileExistsError, shutil.SameFileError):
    """mv() would replace a regular file with a symlink, which may lead to that file."""


class _InstanceCache(fsspec.spec._Cached):
    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        """fsspec reuses an instance with equal arguments, so `config` must not depend on the state of the process."""
        options = fsspec.config.apply_config(cls, options)
        options.update(zip(("config", "timeout", "auto_mkdir", "snapshot"), arguments))
        config = options.pop("config", None) or os.environ.get("HLFS_CONFIG")
        snapshot = options.get("snapshot")
        if isinstance(snapshot, str) and not snapshot.startswith("@"):
            # A later snapshot can take the name, so the cache and the pickles use the id.
            with Client(config, timeout=options.get("timeout", 300), snapshot=snapshot) as client:
                options["snapshot"] = client.snapshot
        return super().__call__(config=config and os.path.abspath(config), **options)


class HlfsFileSystem(fsspec.AbstractFileSystem, metaclass=_InstanceCache):
    """hlfs:///runs/1 and hlfs://runs/1 both name /runs/1. Nothing about names is cached."""

    protocol = "hlfs"
    root_marker = "/"
    blocksize = _BLOCK_BYTES

    def __init__(
        self,
        config: str | None = None,
        timeout: float = 300,
        auto_mkdir: bool = False,
        snapshot: str | None = None,
        **options: Any,
    ) -> None:
        """With `auto_mkdir`, writing a file creates its parents. The other parameters are those of hlfs.Client."""
        super().__init__(**options)
        self._reused_transaction = Transaction(self)  # fsspec resets _transaction, even inside a `with` block.
        self.auto_mkdir = auto_mkdir
        key = (config or "", timeout, snapshot)
        self.client = _clients.get(key) or _clients.setdefault(key, Client(config, timeout=timeout, snapshot=snapshot))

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
        """Describes the target of a symlink, or the symlink itself if it is dangling or has just been removed."""
        details: dict[str, Any] = {"name": path, "islink": stat.S_ISLNK(status.st_mode)}
        if details["islink"]:
            details["destination"] = None
            try:
                details["destination"] = self.client.readlink(path)
                status = self.client.stat(path)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.EINVAL):
                    raise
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
            if detail:
                return self._describe_entries(path)
            return sorted(posixpath.join(path, name) for name in self.client.listdir(path))
        except NotADirectoryError:
            details = self.info(path)
            return [details if detail else path]

    def _describe_entries(self, path: str) -> list[dict[str, Any]]:
        files = sorted(self.client.listdir_stat(path).items())
        descriptions = [self._describe_file(posixpath.join(path, name), status) for name, status in files]
        # Callers descend into every "directory", which must not follow a symlink.
        for details in descriptions:
            if details["islink"] and details["type"] == "directory":
                details["type"] = "link"
        return descriptions

    def walk(
        self, path: str, maxdepth: int | None = None, topdown: bool = True, on_error: Any = None, *,
        detail: bool = False, follow_symlinks: bool = False, **options: Any
    ) -> Iterator[tuple[str, Any, Any]]:
        """By default, skips only missing directories. The inherited method skips a directory after any error."""
        check_maxdepth(maxdepth)

        def walk_directory(directory: str, depth: int, ancestor_ids: set[int]) -> Iterator[tuple[str, Any, Any]]:
            directories: Any = {}
            files: Any = {}
            try:
                for details in self.ls(directory, detail=True):
                    name = "" if details["name"] == directory else posixpath.basename(details["name"])
                    if follow_symlinks and details["type"] == "link" and stat.S_ISDIR(details["mode"]):
                        ancestor_ids = ancestor_ids | self._find_ancestor_ids(directory)
                        details["type"] = "link" if details["ino"] in ancestor_ids else "directory"
                    (directories if details["type"] == "directory" and name else files)[name] = details
            except OSError as error:
                if callable(on_error):
                    on_error(error)
                elif on_error == "raise" or (on_error != "omit" and error.errno not in (errno.ENOENT, errno.ENOTDIR)):
                    raise
                return
            if not detail:
                directories, files = list(directories), list(files)
            if topdown:
                yield directory, directories, files
            for name in directories if depth != maxdepth else []:
                yield from walk_directory(posixpath.join(directory, name), depth + 1, ancestor_ids)
            if not topdown:
                yield directory, directories, files

        return walk_directory(self._strip_protocol(path), 1, set())

    def _find_ancestor_ids(self, path: str) -> set[int]:
        """Includes the directory `path`. A symlink to one of these directories would close a cycle."""
        directory_ids: set[int] = set()
        while (directory_id := ClusterTree(self).resolve_directory(path)) not in directory_ids:
            directory_ids.add(directory_id)
            path += "/.."
        return directory_ids

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, *,
        follow_symlinks: bool | None = None, **options: Any
    ) -> Any:
        """By default, follows symlinks only if the result marks them, as that which pyarrow requests does."""
        path = self._strip_protocol(path)
        options["follow_symlinks"] = withdirs and detail if follow_symlinks is None else follow_symlinks
        found = {path: self.info(path)} if withdirs and self.isdir(path) else {}
        for _, directories, files in self.walk(path, maxdepth, detail=True, **options):
            entries = files | directories if withdirs else files
            found.update((details["name"], details) for details in entries.values())
        return dict(sorted(found.items())) if detail else sorted(found)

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
        self.transaction.check_content_independence(self._strip_protocol(path))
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

    def glob(self, path: str, maxdepth: int | None = None, *, detail: bool = False, **options: Any) -> Any:
        pattern = Pattern((DetailedClusterTree if detail else ClusterTree)(self), path, maxdepth=maxdepth)
        if not pattern.components:
            try:
                details = self.info(pattern.path)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                    raise
                return {} if detail else []
            return {pattern.path: details} if detail else [pattern.path]
        nodes = [node for node in pattern.expand() if options.get("withdirs", True) or not node.is_directory]
        if detail:
            return {node.path: node.details or self.info(node.path) for node in nodes}
        return [node.path for node in nodes]

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        return list({node.path: None for node in expand_arguments(ClusterTree(self), path, recursive, maxdepth)})

    def _copy_paths(
        self, trees: tuple[Tree, Tree], source: Any, target: Any, recursive: bool, maxdepth: int | None,
        callback: Any = None, on_error: str | None = None, force: bool = False, batch_size: int | None = None,
        **options: Any
    ) -> None:
        if batch_size is not None and not 1 <= batch_size <= _MAXIMUM_BATCH_SIZE:
            raise ValueError(f"batch_size={batch_size}, expected 1 to {_MAXIMUM_BATCH_SIZE}")
        if on_error not in (None, "ignore", "raise"):
            raise ValueError(f"on_error={on_error!r}, expected 'ignore' or 'raise'")
        _check_copy_options(options)
        request = CopyRequest(
            self, *trees, CopyProgress(callback), is_recursive=recursive, is_forced=force, thread_count=batch_size,
            ignores_missing_operands=on_error == "ignore", ignores_removed_entries=on_error != "raise",
            may_replace=not _is_exclusive_mode(options.get("mode", "overwrite")))
        request.copy_operands(OperandPlanner(*trees, recursive, maxdepth).plan_operands(source, target))

    def _copy_file(
        self, trees: tuple[Tree, Tree], source: Any, target: Any, callback: Any = None, mode: str = "overwrite",
        creates_parents: bool = True, **options: Any
    ) -> None:
        _check_copy_options(options)
        request = CopyRequest(self, *trees, CopyProgress(callback, counts_bytes=True), creates_parents=creates_parents,
                              may_replace=not _is_exclusive_mode(mode))
        request.copy_operands([OperandPlanner(*trees).plan_pair(source, target)])

    def copy(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None,
        on_error: str | None = None, **options: Any
    ) -> None:
        tree = ClusterTree(self)
        self._copy_paths((tree, tree), path1, path2, recursive, maxdepth, on_error=on_error, **options)

    def put(
        self, lpath: Any, rpath: Any, recursive: bool = False, callback: Any = None, maxdepth: int | None = None,
        **options: Any
    ) -> None:
        self._copy_paths((LocalTree(), ClusterTree(self)), lpath, rpath, recursive, maxdepth, callback, **options)

    def get(
        self, rpath: Any, lpath: Any, recursive: bool = False, callback: Any = None, maxdepth: int | None = None,
        **options: Any
    ) -> None:
        self._copy_paths((ClusterTree(self), LocalTree()), rpath, lpath, recursive, maxdepth, callback, **options)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        tree = ClusterTree(self)
        self._copy_file((tree, tree), path1, path2, creates_parents=self.auto_mkdir, **options)

    def put_file(self, lpath: Any, rpath: str, callback: Any = None, mode: str = "overwrite", **options: Any) -> None:
        self._copy_file((LocalTree(), ClusterTree(self)), lpath, rpath, callback, mode, **options)

    def get_file(
        self, rpath: str, lpath: Any = None, callback: Any = None, outfile: Any = None, **options: Any
    ) -> None:
        target = lpath if outfile is None else outfile
        self._copy_file((ClusterTree(self), LocalTree()), rpath, target, callback, **options)

    def rm_file(self, path: str) -> None:
        _check_trailing_slash(self, path)
        self.transaction.check_independence(self._strip_protocol(path), removes_content=True)
        self.client.unlink(self._strip_protocol(path))

    def _find_matches(self, patterns: Any) -> list[str]:
        for pattern in patterns:
            _check_trailing_slash(self, pattern)
        return [match for pattern in patterns for match in find_existing_matches(ClusterTree(self), pattern)]

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        if maxdepth is not None:
            raise ValueError(f"maxdepth={maxdepth} is not supported by rm")
        patterns = path if isinstance(path, (list, tuple)) else [path]
        matches = sorted(set(self._find_matches(patterns)), reverse=True)
        for match in matches:
            self.transaction.check_independence(match, removes_content=True)
        for match in matches:
            (self.client.rmtree if recursive else self.client.unlink)(match)

    def _plan_renames(self, path1: Any, path2: Any) -> list[tuple[str, str]]:
        """Returns the source and the target of each rename of mv()."""
        if isinstance(path2, list):
            return [rename for paths in zip(path1, path2, strict=True) for rename in self._plan_renames(*paths)]
        patterns = path1 if isinstance(path1, list) else [path1]
        sources = self._find_matches(patterns)
        target = self._prepare_target(path2)
        if sources == [target]:
            return []
        if len(sources) > 1 or str(path2).endswith("/") or self.isdir(target):
            return [(source, posixpath.join(target, posixpath.basename(source))) for source in sources]
        return [(source, target) for source in sources]

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, *, force: bool = False,
        **options: Any
    ) -> None:
        """One atomic rename for each match of `path1`, into `path2` if that is a directory."""
        if maxdepth is not None:
            raise ValueError(f"maxdepth={maxdepth} is not supported by mv")
        renames = self._plan_renames(path1, path2)
        for indexes in group_equal_targets(ClusterTree(self), [target for _, target in renames]):
            raise_shared_target(renames[indexes[0]][1], len(indexes))
        for source, target in renames:
            self.transaction.check_independence(source)
            self.transaction.check_independence(target, removes_content=True)
        rename: Any = self.client.rename if force else self.client._get_connection().rename_keeping_content
        for source, target in renames:
            try:
                rename(source, target)
            except FileExistsError as error:
                raise SymlinkReplacementError(error.errno, error.strerror, source, None, target) from None

    def link(self, source: str, target: str) -> None:
        for path in (source, target):
            self.transaction.check_independence(self._strip_protocol(path))
        self.client.link(self._strip_protocol(source), self._prepare_target(target))

    def symlink(self, target: str, path: str) -> None:
        self.transaction.check_independence(self._strip_protocol(path))
        self.client.symlink(target, self._prepare_target(path))

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        if not truncate and self.transaction.has_uncommitted_write(self._strip_protocol(path)):
            return
        if truncate or not self.exists(path):
            self.open(path, "wb" if truncate else "xb" if self._intrans else "ab").close()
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
        parent_ids = {node.path: node.parent_id for node in expand_arguments(ClusterTree(self), path, recursive)}
        if is_single_path(path) and list(parent_ids) == [self._strip_protocol(path)]:
            return self.cat_file(path, **options)
        return self._read_files(parent_ids, on_error, **options)

    def _read_files(self, parent_ids: dict[str, int | None], on_error: str = "raise", **options: Any) -> dict[str, Any]:
        """Reads each path, in the directory with its id if it has one. A replaced directory so gives one version."""

        def read_file(path: str) -> bytes:
            if (parent_id := parent_ids[path]) is None:
                return self.cat_file(path, **options)
            return self.client._get_connection().read_child(parent_id, path, options.get("start"), options.get("end"))

        contents: dict[str, Any] = {}
        for match, future in zip(parent_ids, _call_concurrently(read_file, parent_ids)):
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
        is_exclusive = _is_exclusive_mode(mode)
        if self._intrans:
            with self.open(path, "xb" if is_exclusive else "wb") as file:
                file.write(value)
        else:
            self.client.write_bytes(self._prepare_target(path), value, exclusive=is_exclusive)

    @property
    def transaction(self) -> Transaction:
        return self._reused_transaction

    def start_transaction(self) -> StartedTransaction:
        return StartedTransaction(self.transaction)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """Unlike the inherited method, validates the options first, and closes the file with its compression layer."""
        text_options = {name: options.pop(name, None) for name in ("encoding", "errors", "newline")}
        io.TextIOWrapper(io.BytesIO(), **text_options)
        compression = fsspec.core.get_compression(self._strip_protocol(path), compression)
        layer = file = super().open(path, mode.replace("t", "").replace("b", "") + "b", **options)
        if compression is not None:
            layer = LayeredFile(fsspec.compression.compr[compression](file, mode=mode[0]), file)
        if "b" not in mode:
            layer = add_text_layer(layer, **text_options)
        if isinstance(file, UncommittedFile):
            file.outer_layer = layer
        return layer

    def _open(self, path: str, mode: str = "rb", *, autocommit: bool = True, **options: Any) -> Any:
        path = self._strip_protocol(path) if "r" in mode else self._prepare_target(path)
        is_read_only = "r" in mode and "+" not in mode
        return (FileSystemFile if autocommit or is_read_only else UncommittedFile)(self, path, mode)


fsspec.register_implementation(HlfsFileSystem.protocol, HlfsFileSystem, clobber=True)
register_mapper(HlfsFileSystem)
