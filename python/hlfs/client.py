"""A connection to a cluster, with the methods of the os module."""

from __future__ import annotations

import contextlib
import errno
import os
import stat
from typing import IO, TYPE_CHECKING, Any, AnyStr, NamedTuple

from . import _native
from .file import open_file

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, StrOrBytesPath

_MAXIMUM_TIMEOUT_SECONDS = 86400


def make_temporary_path(final_path: AnyStr | os.PathLike[AnyStr]) -> AnyStr:
    """Returns a random path .NAME.XXXXXX beside `final_path`, whose rename to `final_path` moves no data."""
    path = os.fspath(final_path)
    temporary_path = _native.make_temporary_path(path)
    return temporary_path if isinstance(path, bytes) else os.fsdecode(temporary_path)


class SpaceUsage(NamedTuple):
    total_bytes: int
    available_bytes: int
    file_count: int


def _convert_name(name: bytes, path: AnyStr | os.PathLike[AnyStr]) -> AnyStr:
    """Returns `name` with the string type of `path`."""
    converted: Any = name if isinstance(os.fspath(path), bytes) else os.fsdecode(name)
    return converted


def _select_file_mode(permissions: int | None) -> int:
    return 0o666 & ~_native.read_umask() if permissions is None else permissions


class Client:
    """Thread-safe. Reconnects in a forked or unpickled copy. Failures raise the OSError subclass of their errno."""

    def __init__(
        self, config: StrOrBytesPath | None = None, *, timeout: float = 300, snapshot: str | None = None
    ) -> None:
        """Connects with the file `config`, or else $HLFS_CONFIG. An operation is retried for `timeout` seconds.

        With the name of a `snapshot`, the client reads that, and every change fails with EROFS.
        """
        if not 0 < timeout <= _MAXIMUM_TIMEOUT_SECONDS:
            raise ValueError(f"timeout={timeout}, expected more than 0 and at most {_MAXIMUM_TIMEOUT_SECONDS} seconds")
        config = config or os.environ.get("HLFS_CONFIG")
        self._config = os.path.abspath(os.fsdecode(config)) if config else ""
        self._timeout = timeout
        connection = _native.Connection(self._config, timeout, snapshot, False)
        self._connection: _native.Connection | None = connection
        # A copy must read the same snapshot, even if a later one has taken its name.
        self._snapshot = None if snapshot is None else f"@{connection.get_snapshot_id()}"

    @property
    def snapshot(self) -> str | None:
        """The snapshot that this client reads, as "@" and its id."""
        return self._snapshot

    def close(self) -> None:
        """Ends the connection, once the files that it opened are gone too."""
        self._connection = None

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def __getstate__(self) -> tuple[str, float, str | None]:
        return self._config, self._timeout, self._snapshot

    def __setstate__(self, state: tuple[str, float, str | None]) -> None:
        self._config, self._timeout, self._snapshot = state
        self._connection = _native.Connection(self._config, self._timeout, self._snapshot, True)

    def _get_connection(self) -> _native.Connection:
        connection = self._connection
        if connection is None:
            raise ValueError("the client is closed")
        if connection.is_inherited():
            connection = self._connection = _native.Connection(self._config, self._timeout, self._snapshot, True)
        return connection

    def open(
        self,
        path: StrOrBytesPath,
        mode: str = "r",
        buffering: int = -1,
        encoding: str | None = None,
        errors: str | None = None,
        newline: str | None = None,
        *,
        permissions: int | None = None,
    ) -> IO[Any]:
        """Like the built-in open(). The innermost layer, which `buffering=0` returns, is an hlfs.File."""
        if self._snapshot is not None and not set(mode).isdisjoint("wax+"):
            raise OSError(errno.EROFS, "a snapshot is read-only", os.fspath(path))
        text_options = {"encoding": encoding, "errors": errors, "newline": newline}
        return open_file(self._get_connection(), path, mode, buffering, _select_file_mode(permissions), text_options)

    def read_bytes(self, path: StrOrBytesPath) -> bytes:
        return self._get_connection().read_file(path)

    def write_bytes(
        self, path: StrOrBytesPath, data: ReadableBuffer, *, exclusive: bool = False, permissions: int | None = None
    ) -> None:
        """Durable on return. A new file of up to 4 MiB appears atomically with its content."""
        self._get_connection().write_file(path, data, _select_file_mode(permissions), exclusive)

    def stat(self, path: StrOrBytesPath, *, follow_symlinks: bool = True) -> os.stat_result:
        return self._get_connection().stat(path, follow_symlinks)

    def lstat(self, path: StrOrBytesPath) -> os.stat_result:
        return self.stat(path, follow_symlinks=False)

    def _get_type_bits(self, path: StrOrBytesPath) -> int:
        """Returns 0 for a missing file. Unlike os.path, lets other errors propagate: an outage is not an absence."""
        try:
            return stat.S_IFMT(self.stat(path).st_mode)
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                return 0
            raise

    def exists(self, path: StrOrBytesPath) -> bool:
        return self._get_type_bits(path) != 0

    def isdir(self, path: StrOrBytesPath) -> bool:
        return self._get_type_bits(path) == stat.S_IFDIR

    def isfile(self, path: StrOrBytesPath) -> bool:
        return self._get_type_bits(path) == stat.S_IFREG

    def listdir(self, path: AnyStr | os.PathLike[AnyStr]) -> list[AnyStr]:
        """Returns one snapshot of the directory, in no particular order."""
        return [_convert_name(name, path) for name in self._get_connection().list_names(path)]

    def listdir_stat(self, path: AnyStr | os.PathLike[AnyStr]) -> dict[AnyStr, os.stat_result]:
        """Returns lstat() of every name in the directory, fetched concurrently."""
        files = self._get_connection().list_with_attributes(path)
        return {_convert_name(name, path): status for name, status in files}

    def mkdir(self, path: StrOrBytesPath, mode: int = 0o777) -> None:
        self._get_connection().create_directory(path, mode & ~_native.read_umask())

    def makedirs(self, path: StrOrBytesPath, mode: int = 0o777, exist_ok: bool = False) -> None:
        try:
            try:
                self.mkdir(path, mode)
            except FileNotFoundError:
                parent, name = os.path.split(os.fsencode(path).rstrip(b"/"))
                if not parent.strip(b"/"):
                    raise
                with contextlib.suppress(FileExistsError):
                    self.makedirs(os.fsdecode(parent))
                if name != b".":
                    self.mkdir(path, mode)
        except FileExistsError:
            if not exist_ok or not self.isdir(path):
                raise

    def rmdir(self, path: StrOrBytesPath) -> None:
        self._get_connection().remove_directory(path)

    def unlink(self, path: StrOrBytesPath) -> None:
        self._get_connection().unlink(path)

    def rmtree(self, path: StrOrBytesPath) -> None:
        """Removes a name and everything below it, in parallel, without following symlinks."""
        self._get_connection().remove_tree(path)

    def rename(self, source: StrOrBytesPath, target: StrOrBytesPath, *, replace: bool = True) -> None:
        self._get_connection().rename(source, target, replace)

    def link(self, source: StrOrBytesPath, target: StrOrBytesPath) -> None:
        self._get_connection().link(source, target)

    def symlink(self, target: StrOrBytesPath, path: StrOrBytesPath) -> None:
        self._get_connection().create_symlink(target, path)

    def readlink(self, path: AnyStr | os.PathLike[AnyStr]) -> AnyStr:
        return _convert_name(self._get_connection().read_symlink(path), path)

    def _set_attributes(self, path: StrOrBytesPath, follow_symlinks: bool = True, **values: int | None) -> None:
        changes = _native.Connection.AttributeChanges()
        for name, value in values.items():
            setattr(changes, name, value)
        self._get_connection().set_attributes(path, changes, follow_symlinks)

    def chmod(self, path: StrOrBytesPath, mode: int) -> None:
        self._set_attributes(path, mode=mode)

    def chown(self, path: StrOrBytesPath, uid: int, gid: int, *, follow_symlinks: bool = True) -> None:
        user_id, group_id = (None if value == -1 else value for value in (uid, gid))
        self._set_attributes(path, follow_symlinks, user_id=user_id, group_id=group_id)

    def truncate(self, path: StrOrBytesPath, size: int) -> None:
        if size < 0:
            raise OSError(errno.EINVAL, f"size={size} is negative", path)
        self._set_attributes(path, size=size, sets_modify_time_to_now=True)

    def utime(self, path: StrOrBytesPath, *, ns: tuple[int, int] | None = None, follow_symlinks: bool = True) -> None:
        """Sets the access and modification times to `ns`, or else to the current time."""
        if ns is None:
            self._set_attributes(path, follow_symlinks, sets_access_time_to_now=True, sets_modify_time_to_now=True)
        else:
            self._set_attributes(path, follow_symlinks, access_time=ns[0], modify_time=ns[1])

    def getxattr(self, path: StrOrBytesPath, name: str | bytes) -> bytes:
        return self._get_connection().get_xattr(path, name)

    def listxattr(self, path: StrOrBytesPath) -> list[str]:
        return [os.fsdecode(name) for name in self._get_connection().list_xattrs(path)]

    def setxattr(self, path: StrOrBytesPath, name: str | bytes, value: ReadableBuffer) -> None:
        self._get_connection().set_xattr(path, name, value)

    def removexattr(self, path: StrOrBytesPath, name: str | bytes) -> None:
        self._get_connection().remove_xattr(path, name)

    def get_space_usage(self) -> SpaceUsage:
        return SpaceUsage(*self._get_connection().get_space_usage())
