"""The fsspec file system for hlfs:// URLs."""

from __future__ import annotations

import collections
import concurrent.futures
import contextlib
import datetime
import errno
import glob
import inspect
import io
import os
import posixpath
import shutil
import stat
import threading
import weakref
from typing import Any, Callable, Iterable, Iterator

import fsspec
from fsspec.implementations.local import LocalFileSystem, make_path_posix

from . import _native
from .client import Client
from .filesystem_file import FileSystemFile
from .filesystem_mapper import Mapper
from .filesystem_source import ListedDirectory, check_removed, list_subdirectory, resolve_directory, use_listed_path
from .filesystem_transaction import StartedTransaction, Transaction, UncommittedFile, check_committed, trace_path
from .layered_file import LayeredFile, add_text_layer

_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
_BLOCK_BYTES = 4 << 20
_THREAD_COUNT = 32
_RENAMED_FILE_RETRY_COUNT = 3
# The releases of fsspec with this parameter select the targets of a copy by other rules than 2022.11.
_HAS_FLATTENED_COPIES = "flatten" in inspect.signature(fsspec.utils.other_paths).parameters
_HAS_MAXDEPTH_IN_COPIES = "maxdepth" in inspect.signature(fsspec.AbstractFileSystem.get).parameters

# fsspec keeps one instance per thread. They share a connection, and so its caches.
_clients: weakref.WeakValueDictionary[tuple[str, float], Client] = weakref.WeakValueDictionary()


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


def _find_files(filesystem: Any, path: str, **options: Any) -> dict[str, Any]:
    """Like find(detail=True), with the names that the commit of the current transaction would leave."""
    files = filesystem.find(path, **options | {"detail": True})
    return filesystem.transaction.apply_final_names(files) if isinstance(filesystem, HlfsFileSystem) else files


class _Subtree(fsspec.AbstractFileSystem):
    """Hides the name of a directory from the inherited glob(), which has no escape character."""

    cachable = False
    root_marker = "/"

    def __init__(self, filesystem: Any, root: str) -> None:
        super().__init__()
        self._filesystem, self._root = filesystem, root

    def find(self, path: str, **options: Any) -> dict[str, Any]:
        files = _find_files(self._filesystem, self._root + path, **options)
        return {name.removeprefix(self._root): details for name, details in files.items()}


def _split_pattern(filesystem: Any, path: str) -> tuple[str, str]:
    """Splits after the last component that exists although it looks like a pattern."""
    prefix = path
    while glob.has_magic(prefix):
        if glob.has_magic(posixpath.basename(prefix)) and filesystem.lexists(prefix):
            return prefix, path.removeprefix(prefix)
        prefix = posixpath.dirname(prefix)
    return "", path


def _has_trailing_slash(path: Any) -> bool:
    return os.fsdecode(path).endswith("/")


def _check_trailing_slash(filesystem: Any, path: Any) -> None:
    if _has_trailing_slash(path) and not filesystem.isdir(path) and filesystem.lexists(path):
        raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), path)


def _check_maxdepth_support(maxdepth: int | None) -> None:
    if maxdepth is not None and not _HAS_MAXDEPTH_IN_COPIES:
        raise ValueError(f"maxdepth={maxdepth} is not supported by copy and get of fsspec {fsspec.__version__}")


def _resolve_target(source_filesystem: Any, source: Any, target: str) -> str:
    """Appends the name of `source` to a `target` with a trailing slash, unless `source` is a directory."""
    if not _has_trailing_slash(target) or source_filesystem.isdir(source):
        return target
    return os.fsdecode(target) + posixpath.basename(source_filesystem._strip_protocol(source))


def _is_pattern(filesystem: Any, path: Any) -> bool:
    return glob.has_magic(_split_pattern(filesystem, filesystem._strip_protocol(path))[1])


def _find_matches(filesystem: Any, argument: Any, **options: Any) -> dict[str, Any]:
    """Like glob(detail=True), but a name that exists is never taken as a pattern."""
    path = filesystem._strip_protocol(argument)
    prefix, pattern = _split_pattern(filesystem, path)
    if not glob.has_magic(pattern):
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):  # The name can be removed after lexists().
            if filesystem.lexists(path):
                return {path: filesystem.info(path)}
        return {}
    if isinstance(filesystem, HlfsFileSystem):
        filesystem.transaction.check_content_independence(path)
    lister = filesystem if isinstance(filesystem, HlfsFileSystem) else _LocalPatternLister()
    matches = _Subtree(lister, prefix).glob(pattern, detail=True, **options)
    if _has_trailing_slash(argument):
        matches = {name: details for name, details in matches.items() if filesystem.isdir(prefix + name)}
    return check_committed({prefix + name: details for name, details in matches.items()})


def _expand_pattern(filesystem: Any, argument: Any) -> list[str]:
    path = filesystem._strip_protocol(argument)
    matches = [path] if filesystem.lexists(path) else list(_find_matches(filesystem, argument))
    if not matches:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
    return matches


class _ListedPath(str):
    """A source of one call of cat(), copy(), get() or put(). It must not outlive that call."""

    # For use_listed_path. A subdirectory has its own ListedDirectory, and every other entry has that of its parent.
    listed_directory: ListedDirectory | None = None
    listed_path = ""
    inode_number = 0  # For _copy_renamed_files.


class _TreeEntryPath(_ListedPath):
    """A result of a recursive expansion that was not followed if it is a symlink."""


class _MatchedDirectoryPath(_TreeEntryPath):
    """A match of a pattern whose descendants are in the expansion, also if it is a symlink."""


def _copy_symlink(source_filesystem: Any, source: str, target_filesystem: Any, target: str) -> bool:
    """Copies a _TreeEntryPath as a symlink unless it has a file's content. Returns whether that completes its copy."""
    if not isinstance(source, _TreeEntryPath):
        return False
    source_module, target_module = (getattr(side, "client", os) for side in (source_filesystem, target_filesystem))
    is_link = not isinstance(source, _MatchedDirectoryPath) and source_filesystem.islink(source)
    destination = source_module.readlink(source) if is_link else None
    target = target_filesystem._strip_protocol(target)
    if target_filesystem.islink(target):
        if target_module.readlink(target) != destination:
            raise FileExistsError(errno.EEXIST, "a recursive copy does not write through a symlink", target)
        return True
    if destination is None or source_filesystem.isfile(source):
        return False
    target_filesystem.makedirs(posixpath.dirname(target), exist_ok=True)
    target_module.symlink(destination, target)
    return True


def _find_descendants(filesystem: Any, path: str, maxdepth: int | None) -> list[_TreeEntryPath]:
    root = resolve_directory(filesystem, getattr(path, "listed_path", "") or path)
    if root is None:
        return []
    lister = filesystem if isinstance(filesystem, HlfsFileSystem) else _LocalLister()
    files = check_committed(_find_files(lister, root.path, maxdepth=maxdepth, withdirs=True))
    root.check_identity(filesystem)
    files.pop(root.path, None)
    directories, descendants = {root.path: root}, []
    for name, details in files.items():
        directory = directories.get(posixpath.dirname(name))
        if details["type"] == "directory" and not details["islink"]:
            directory = directories[name] = ListedDirectory(name, details["ino"], details["created"], directory)
        descendant = _TreeEntryPath(posixpath.join(path, name.removeprefix(root.path).lstrip("/")))
        descendant.listed_directory, descendant.listed_path = directory, name
        descendant.inode_number = details["ino"]
        descendants.append(descendant)
    return descendants


def _list_matches(filesystem: Any, argument: Any) -> list[str]:
    """Like _find_matches, but resolves the directory at the start of the pattern `argument` once for all matches."""
    pattern = base = filesystem._strip_protocol(argument)
    prefix = _split_pattern(filesystem, pattern)[0]
    while glob.has_magic(base.removeprefix(prefix)):
        base = posixpath.dirname(base)
    root = resolve_directory(filesystem, base)
    if root is None:
        return list(_find_matches(filesystem, argument))
    if isinstance(filesystem, HlfsFileSystem):
        filesystem.transaction.check_content_independence(pattern)
    suffix = pattern.removeprefix(base).lstrip("/") + ("/" if _has_trailing_slash(argument) else "")
    directories = {root.path: root}
    matches: list[str] = []
    for name, details in _find_matches(filesystem, posixpath.join(root.path, suffix)).items():
        is_descendant = name != root.path and name.startswith(root.path.rstrip("/") + "/")
        if not is_descendant and name != root.path:  # root.path has a wildcard character, and was removed.
            continue
        match = _ListedPath(posixpath.join(base, name.removeprefix(root.path).lstrip("/")) if is_descendant else base)
        match.listed_path, match.inode_number = name, details.get("ino", 0)
        parent = posixpath.dirname(name) if is_descendant else name
        match.listed_directory = list_subdirectory(filesystem, parent, directories)
        matches.append(match)
    root.check_identity(filesystem)
    return matches


def _expand_paths(filesystem: Any, path: Any, recursive: bool, maxdepth: int | None, is_copy: bool = True) -> list[str]:
    """Keeps the order of a list, which a copy pairs with the list of targets."""
    paths: dict[str, str] = {}
    for argument in [path] if isinstance(path, (str, os.PathLike)) else path:
        pattern = filesystem._strip_protocol(argument)
        remainder = _split_pattern(filesystem, pattern)[1]
        is_pattern = glob.has_magic(remainder)
        matches: list[str] = []
        if is_pattern:
            matches = _list_matches(filesystem, argument) if is_copy else list(_find_matches(filesystem, argument))
        # Brackets without a match are more likely part of a missing name.
        if not matches and not set(remainder) & set("*?"):
            matches = _expand_pattern(filesystem, argument) if recursive else [pattern]
        for match in matches:
            if recursive and (is_pattern or not filesystem.exists(match)):
                listing = getattr(match, "__dict__", {})
                is_directory = filesystem.isdir(listing.get("listed_path", match))
                match = (_MatchedDirectoryPath if is_directory else _TreeEntryPath)(match)
                vars(match).update(listing)
            paths[match] = match
            for descendant in _find_descendants(filesystem, match, maxdepth) if recursive else []:
                paths.setdefault(descendant, descendant)
    if not paths:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
    return list(paths.values())


def _find_inodes(filesystem: Any, path: Any, maxdepth: int | None, inode_numbers: set[int]) -> dict[str, Any]:
    """Lists the source `path` of a recursive copy again, and returns the entries with one of `inode_numbers`."""
    entries: dict[str, Any] = {}
    for argument in [path] if isinstance(path, (str, os.PathLike)) else path:
        # Not _expand_paths, which raises for a match that is being removed.
        matches = _find_matches(filesystem, argument)
        entries |= matches
        for match in filter(filesystem.isdir, matches):
            entries |= filesystem.find(match, maxdepth=maxdepth, withdirs=True, detail=True)
    return {name: details for name, details in entries.items() if details.get("ino") in inode_numbers}


def _map_parent_targets(copies: list[tuple[Any, Any]], target_root: Any) -> dict[str, str]:
    """Returns the target of each source in `copies`, and of each ancestor that has one at or below `target_root`."""
    strip_protocol = HlfsFileSystem._strip_protocol
    targets = {source: strip_protocol(target) for source, target in copies}
    if isinstance(target_root, str):
        prefix = strip_protocol(target_root).rstrip("/") + "/"
        for source, target in list(targets.items()):
            while target != prefix and target.startswith(prefix):
                source, target = posixpath.dirname(source), posixpath.dirname(target)
                targets.setdefault(source, target)
    return targets


def _derive_target(source: str, targets: dict[str, str]) -> str | None:
    """Returns the target of `source` by its nearest ancestor in `targets`, or None without one."""
    ancestor = source
    while ancestor not in targets:
        if ancestor == posixpath.dirname(ancestor):
            return None
        ancestor = posixpath.dirname(ancestor)
    return posixpath.join(targets[ancestor], source.removeprefix(ancestor).lstrip("/")).rstrip("/")


def _check_distinct_files(client: Client, path: str, local_path: Any) -> None:
    """Raises SameFileError if `local_path` names the file `path` through a mount."""
    try:
        local_status = os.stat(local_path)
    except OSError:  # The copy creates the file, or raises the same error.
        return
    if not stat.S_ISREG(local_status.st_mode) or os.major(local_status.st_dev) != 0:  # FUSE has the major number 0.
        return
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        status = client.stat(path)
        # st_ctime_ns distinguishes a file of another cluster or file system with the same inode number.
        has_same_inode = _native.to_inode_number(status.st_ino) == local_status.st_ino
        if has_same_inode and local_status.st_ctime_ns <= status.st_ctime_ns <= os.stat(local_path).st_ctime_ns:
            raise shutil.SameFileError(f"{path!r} and the local {local_path!r} are the same file")


def _is_mounted_name(client: Client, path: str, link_text: str) -> bool:
    """Whether `link_text` is absolute, and resolves to the name `path` through a mount of this machine."""
    if not link_text.startswith("/") or not os.path.isfile(link_text):
        return False
    local_directory, name = os.path.split(os.path.realpath(link_text))
    if name != posixpath.basename(path):
        return False
    return os.stat(local_directory).st_ino == _native.to_inode_number(client.stat(posixpath.dirname(path)).st_ino)


def _check_distinct_targets(targets: list[str]) -> None:
    for target, source_count in collections.Counter(targets).items():
        if source_count > 1:
            raise FileExistsError(errno.EEXIST, f"{source_count} sources have this target", target)


def _check_paired_targets(source_filesystem: Any, target_filesystem: Any, copies: Iterable[tuple[Any, Any]]) -> None:
    """Refuses different files with one target. Only a repeated target costs a stat."""
    sources_by_target = collections.defaultdict(set)
    for source, target in copies:
        if isinstance(target, (str, os.PathLike)):  # get() also accepts file objects.
            source_path, target_path = source_filesystem._strip_protocol(source), os.fsdecode(target)
            if _has_trailing_slash(target):
                target_path += posixpath.basename(source_path)
            sources_by_target[target_filesystem._strip_protocol(target_path)].add(source_path)
    for target, sources in sources_by_target.items():
        # A write to a device such as /dev/stdout replaces nothing.
        if len(sources) > 1 and (target_filesystem.isfile(target) or not target_filesystem.exists(target)):
            _check_distinct_targets([target for source in sources if source_filesystem.isfile(source)])


def _select_targets(
    filesystem: Any, argument: Any, sources: list[str], target: str, is_directory: bool, omits_directories: bool
) -> dict[str, str]:
    """The rules of _HAS_FLATTENED_COPIES. `sources` is the expansion of `argument`; `is_directory` is of `target`."""
    if not isinstance(argument, (str, os.PathLike)):
        targets = fsspec.utils.other_paths(sources, target, flatten=True)
        _check_distinct_targets(targets)
        return dict(zip(sources, targets))
    if omits_directories:
        sources = [source for source in sources if not filesystem.isdir(source)]
    is_pattern = _is_pattern(filesystem, argument)
    keeps_name = len(sources) == 1 if is_pattern else is_directory and not _has_trailing_slash(argument)
    return dict(zip(sources, fsspec.utils.other_paths(sources, target, exists=keeps_name))) if sources else {}


class _InstanceCache(fsspec.spec._Cached):
    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        """fsspec reuses an instance with equal arguments, so `config` must not depend on the state of the process."""
        options = fsspec.config.apply_config(cls, options)
        options.update(zip(("config", "timeout", "auto_mkdir"), arguments))
        config = options.pop("config", None) or os.environ.get("HLFS_CONFIG")
        return super().__call__(config=config and os.path.abspath(config), **options)


class HlfsFileSystem(fsspec.AbstractFileSystem, metaclass=_InstanceCache):
    """hlfs:///runs/1 and hlfs://runs/1 both name /runs/1. Nothing about names is cached."""

    protocol = "hlfs"
    root_marker = "/"
    blocksize = _BLOCK_BYTES

    def __init__(
        self, config: str | None = None, timeout: float = 300, auto_mkdir: bool = False, **options: Any
    ) -> None:
        """`config` and `timeout` are those of hlfs.Client. With `auto_mkdir`, writing a file creates its parents."""
        super().__init__(**options)
        self._reused_transaction = Transaction(self)  # fsspec resets _transaction, even inside a `with` block.
        self.auto_mkdir = auto_mkdir
        key = (config or "", timeout)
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

    def walk(
        self, path: str, maxdepth: int | None = None, topdown: bool = True, detail: bool = False, **options: Any
    ) -> Iterator[tuple[str, Any, Any]]:
        """Skips only missing directories. The inherited method skips a directory after any error."""
        path = self._strip_protocol(path)
        directories: Any = {}
        files: Any = {}
        try:
            for details in self.ls(path, detail=True):
                name = "" if details["name"] == path else posixpath.basename(details["name"])
                (directories if details["type"] == "directory" and name else files)[name] = details
        except (FileNotFoundError, NotADirectoryError):
            return
        if not detail:
            directories, files = list(directories), list(files)
        if topdown:
            yield path, directories, files
        if maxdepth is None or maxdepth > 1:
            for name in directories:
                yield from self.walk(posixpath.join(path, name), maxdepth and maxdepth - 1, topdown, detail)
        if not topdown:
            yield path, directories, files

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

    def glob(self, path: str, **options: Any) -> Any:
        name = self._strip_protocol(path)
        has_detail = options.pop("detail", False)
        if glob.has_magic(name):
            matches = _find_matches(self, path, **options)
        else:
            try:
                matches = super().glob(path, detail=True, **options)
            except (FileNotFoundError, NotADirectoryError):  # The name was removed between exists() and info().
                matches = {}
            if _has_trailing_slash(path):  # fsspec 2022.11 lists the directory.
                matches = check_committed(self.transaction.apply_final_names(matches))
        return matches if has_detail else list(matches)

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        # The conversion drops listed_directory, because the caller can use a path at any later time.
        return [type(match)(match) for match in _expand_paths(self, path, recursive, maxdepth, is_copy=False)]

    def _plan_copies(
        self, source: Any, target_filesystem: Any, target: Any, recursive: bool, maxdepth: int | None
    ) -> list[tuple[Any, Any]]:
        """Returns the source and the target of each entry of copy() or get(), by the rules of the installed fsspec."""
        _check_maxdepth_support(maxdepth)
        if _HAS_FLATTENED_COPIES and isinstance(source, list) and isinstance(target, list):
            return list(zip(source, target, strict=True))
        sources = _expand_paths(self, source, recursive, maxdepth)
        if not _HAS_FLATTENED_COPIES or not isinstance(target, str):
            return list(zip(sources, fsspec.utils.other_paths(sources, target)))
        is_directory = _has_trailing_slash(target) or target_filesystem.isdir(target)
        targets = _select_targets(self, source, sources, target, is_directory, not recursive or maxdepth is not None)
        if target_filesystem is not self and hasattr(fsspec.utils, "check_contained"):
            fsspec.utils.check_contained(target, list(targets.values()))
        return list(targets.items())

    def _plan_uploads(self, lpath: Any, rpath: Any, recursive: bool, maxdepth: int | None) -> dict[str, str]:
        """Returns the target of each source of put(), by the rules of the installed fsspec."""
        local = fsspec.filesystem("file")
        sources = _expand_paths(local, lpath, recursive, maxdepth)
        if not isinstance(rpath, (str, os.PathLike)):
            return dict(zip(sources, fsspec.utils.other_paths(sources, list(map(os.fsdecode, rpath)))))
        target = self._strip_protocol(rpath)
        is_directory = _has_trailing_slash(rpath) or self.isdir(target)
        if not _HAS_FLATTENED_COPIES:
            if is_directory and len(sources) == 1 and not local.isdir(sources[0]):
                return {sources[0]: posixpath.join(target, posixpath.basename(sources[0]))}
            return dict(zip(sources, fsspec.utils.other_paths(sources, target, exists=self.isdir(target))))
        return _select_targets(local, lpath, sources, target, is_directory, not recursive or maxdepth is not None)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = None,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """The inherited method expands `lpath` by fsspec's rules, and not by those of _expand_paths."""
        targets = self._plan_uploads(lpath, rpath, recursive, maxdepth)
        _check_paired_targets(fsspec.filesystem("file"), self, targets.items())
        callback = fsspec.Callback.as_callback(callback)
        callback.set_size(len(targets))
        for source, target in callback.wrap(targets.items()):
            callback.branch(str(source), target, options)
            self.put_file(source, target, **options)

    def put_file(self, lpath: Any, rpath: str, *arguments: Any, **options: Any) -> None:
        rpath = _resolve_target(fsspec.filesystem("file"), lpath, rpath)
        with use_listed_path(fsspec.filesystem("file"), lpath) as source:
            if not _copy_symlink(fsspec.filesystem("file"), source, self, rpath):
                if not self._intrans:  # A transaction writes a temporary file.
                    _check_distinct_files(self.client, self._strip_protocol(rpath), source)
                super().put_file(source, rpath, *arguments, **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = None,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """The inherited method takes an existing name as a pattern, and accepts several sources with one target."""
        local = fsspec.filesystem("file")
        if isinstance(lpath, (str, os.PathLike)):
            lpath = make_path_posix(os.fsdecode(lpath))
        copies = self._plan_copies(rpath, local, lpath, recursive, maxdepth)
        _check_paired_targets(self, local, copies)
        callback = fsspec.Callback.as_callback(callback)
        callback.set_size(len(copies))
        for source, target in callback.wrap(copies):
            if hasattr(type(callback), "branched"):  # An instance of fsspec 2022.11 has every attribute.
                with callback.branched(str(source), target) as file_callback:
                    self.get_file(source, target, callback=file_callback, **options)
            else:
                callback.branch(str(source), target, options)
                self.get_file(source, target, **options)

    def get_file(self, rpath: str, lpath: Any, callback: Any = None, outfile: Any = None, **options: Any) -> None:
        """The inherited method truncates the target before it opens the source."""
        with use_listed_path(self, rpath) as source:
            self._download_entry(source, lpath, callback, outfile, **options)

    def _download_entry(self, rpath: str, lpath: Any, callback: Any, outfile: Any, **options: Any) -> None:
        if fsspec.utils.isfilelike(lpath):
            outfile = lpath
        elif _copy_symlink(self, rpath, fsspec.filesystem("file"), lpath):
            return
        elif self.isdir(rpath):
            os.makedirs(lpath, exist_ok=True)
            return
        elif outfile is None:
            _check_distinct_files(self.client, self._strip_protocol(rpath), lpath)
        callback = fsspec.Callback.as_callback(callback)
        with self.open(rpath, "rb", **options) as source, contextlib.ExitStack() as stack:
            callback.set_size(getattr(source, "size", None))
            if outfile is None and not os.path.exists(parent := os.path.dirname(lpath) or "."):
                os.makedirs(parent, exist_ok=True)
            target = lpath if outfile is lpath else stack.enter_context(outfile or open(lpath, "wb"))
            while data := source.read(_BLOCK_BYTES):
                target.write(data)
                callback.relative_update(len(data))

    def rm_file(self, path: str) -> None:
        _check_trailing_slash(self, path)
        self.transaction.check_independence(self._strip_protocol(path), removes_content=True)
        self.client.unlink(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        if maxdepth is not None:
            raise ValueError(f"maxdepth={maxdepth} is not supported by rm")
        patterns = path if isinstance(path, (list, tuple)) else [path]
        for pattern in patterns:
            _check_trailing_slash(self, pattern)
        matches = sorted({match for pattern in patterns for match in _expand_pattern(self, pattern)}, reverse=True)
        for match in matches:
            self.transaction.check_independence(match, removes_content=True)
        for match in matches:
            (self.client.rmtree if recursive else self.client.unlink)(match)

    def _plan_renames(self, path1: Any, path2: Any) -> list[tuple[str, str]]:
        """Returns the source and the target of each rename of mv()."""
        if isinstance(path2, list):
            return [rename for paths in zip(path1, path2, strict=True) for rename in self._plan_renames(*paths)]
        patterns = path1 if isinstance(path1, list) else [path1]
        for pattern in patterns:
            _check_trailing_slash(self, pattern)
        sources = [match for pattern in patterns for match in _expand_pattern(self, pattern)]
        target = self._prepare_target(path2)
        if sources == [target]:
            return []
        if len(sources) > 1 or str(path2).endswith("/") or self.isdir(target):
            return [(source, posixpath.join(target, posixpath.basename(source))) for source in sources]
        return [(source, target) for source in sources]

    def _check_symlink_rename(self, source: str, target: str) -> None:
        """Like GNU mv, refuses a rename that would replace a file with a symlink to that file."""
        if self.islink(target) or not self.isfile(target) or not self.islink(source):
            return
        is_file = self.info(source)["type"] == "file"  # isfile() raises for a symlink loop.
        is_same_name = is_file and trace_path(self.client, source)[-1] == trace_path(self.client, target)[-1]
        if is_same_name or _is_mounted_name(self.client, target, self.client.readlink(source)):
            raise shutil.SameFileError(f"{source!r} is a symlink to {target!r}")

    def mv(self, path1: Any, path2: Any, **options: Any) -> None:
        """One atomic rename for each match of `path1`, into `path2` if that is a directory."""
        renames = self._plan_renames(path1, path2)
        _check_distinct_targets([target for _, target in renames])
        for source, target in renames:
            self.transaction.check_independence(source)
            self.transaction.check_independence(target, removes_content=True)
            self._check_symlink_rename(source, target)
        for source, target in renames:
            self.client.rename(source, target)

    def link(self, source: str, target: str) -> None:
        for path in (source, target):
            self.transaction.check_independence(self._strip_protocol(path))
        self.client.link(self._strip_protocol(source), self._prepare_target(target))

    def symlink(self, target: str, path: str) -> None:
        self.transaction.check_independence(self._strip_protocol(path))
        self.client.symlink(target, self._prepare_target(path))

    def copy(self, path1: Any, path2: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        """Like get(). The inherited method would also ignore a missing parent of a target like a removed source."""
        options.update(zip(("maxdepth", "on_error") if _HAS_MAXDEPTH_IN_COPIES else ("on_error",), arguments))
        on_error = options.pop("on_error", None) or ("ignore" if recursive else "raise")
        path2 = os.fsdecode(path2) if isinstance(path2, os.PathLike) else path2
        maxdepth = options.pop("maxdepth", None)
        copies = self._plan_copies(path1, self, path2, recursive, maxdepth)
        _check_paired_targets(self, self, copies)
        skipped_sources = []
        for source, target in copies:
            try:
                self.cp_file(source, target, creates_parents=recursive, **options)
            except FileNotFoundError:
                if on_error == "raise":
                    raise
                skipped_sources.append(source)
        check_removed(self, skipped_sources)
        if recursive and skipped_sources:
            self._copy_renamed_files(path1, path2, maxdepth, copies, set(skipped_sources), options)

    def _copy_renamed_files(
        self,
        path1: Any,
        path2: Any,
        maxdepth: int | None,
        copies: list[tuple[Any, Any]],
        skipped_sources: set[str],
        options: dict[str, Any],
    ) -> None:
        """Copies the files of `skipped_sources` under their new names in `path1`, or raises EBUSY."""
        inode_numbers = {source.inode_number for source in skipped_sources if isinstance(source, _ListedPath)}
        targets = _map_parent_targets(copies, path2)
        copied_sources = {source for source, _ in copies} - skipped_sources
        written_targets = {targets[source] for source in copied_sources}
        for retry_index in range(_RENAMED_FILE_RETRY_COUNT + 1):
            if not inode_numbers:
                return
            entries, inode_numbers = _find_inodes(self, path1, maxdepth, inode_numbers), set()
            for source, details in entries.items():
                if source in copied_sources or source in written_targets:
                    continue
                target = _derive_target(source, targets)
                is_directory = details["type"] == "directory" and not details["islink"]
                if not target or target in written_targets or is_directory or retry_index == _RENAMED_FILE_RETRY_COUNT:
                    if source not in skipped_sources and (details["islink"] or details["nlink"] > 1):
                        continue  # This can be a link that was created after the first listing.
                    raise OSError(errno.EBUSY, "the source or its target was renamed during the copy", source)
                try:
                    self.cp_file(_TreeEntryPath(source), target, creates_parents=True, **options)
                    copied_sources.add(source)
                    written_targets.add(target)
                except FileNotFoundError:
                    inode_numbers.add(details["ino"])

    def cp_file(self, path1: str, path2: str, creates_parents: bool = False, **options: Any) -> None:
        self.transaction.check_independence(self._strip_protocol(path1))
        self.transaction.check_content_independence(self._strip_protocol(path1))
        path2 = _resolve_target(self, path1, path2)
        with use_listed_path(self, path1) as source_path:
            if _copy_symlink(self, source_path, self, path2):
                return
            if self.isdir(source_path):
                self.makedirs(path2, exist_ok=True)
                return
            if self.exists(path2) and self.info(source_path)["ino"] == self.info(path2)["ino"]:
                raise shutil.SameFileError(f"{path1!r} and {path2!r} are the same file")
            if creates_parents and not self.isdir(self._parent(path2)):
                self.makedirs(self._parent(path2), exist_ok=True)
            with self._open(source_path, "rb") as source, self.open(path2, "wb") as target:
                if isinstance(target, UncommittedFile):
                    target.source_entries = trace_path(self.client, self._strip_protocol(path1))
                shutil.copyfileobj(source, target, _BLOCK_BYTES)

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
        paths = _expand_paths(self, path, recursive, None)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **options)
        return self._read_files(paths, on_error, **options)

    def _read_listed_file(self, path: str, **options: Any) -> bytes:
        with use_listed_path(self, path) as listed_path:
            return self.cat_file(listed_path, **options)

    def _read_files(self, paths: list[str], on_error: str = "raise", **options: Any) -> dict[str, Any]:
        """Like cat(), but no path is a pattern."""
        futures = _call_concurrently(lambda match: self._read_listed_file(match, **options), paths)
        contents: dict[str, Any] = {}
        for match, future in zip(map(str, paths), futures):  # str() drops the state of a _ListedPath.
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

    def get_mapper(self, root: str = "", *arguments: Any, **options: Any) -> Mapper:
        return Mapper(root, self, *arguments, **options)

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


class _LocalLister(LocalFileSystem):
    """The inherited find() skips an unreadable directory, and in 2022.11 also one with a file that is being removed."""

    walk = HlfsFileSystem.walk

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[dict[str, Any]]:
        descriptions = []
        with os.scandir(path) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):
                    descriptions.append(self.info(entry))
        return descriptions


class _LocalPatternLister(_LocalLister):
    """Skips an unreadable directory, because glob() also lists directories that its pattern does not match."""

    walk = LocalFileSystem.walk


fsspec.register_implementation(HlfsFileSystem.protocol, HlfsFileSystem, clobber=True)
