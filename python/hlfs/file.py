"""File objects for the io module."""

from __future__ import annotations

import errno
import fcntl
import io
import operator
import os
import sys
import weakref
from typing import TYPE_CHECKING, Any

from . import _native
from .layered_file import LayeredFile, add_text_layer

if TYPE_CHECKING:
    from _typeshed import StrOrBytesPath

# The values of hlfs.proto.LockMode.
_LOCK_MODES = {fcntl.LOCK_UN: 0, fcntl.LOCK_SH: 1, fcntl.LOCK_EX: 2}
BUFFER_BYTES = 128 << 10
_EXIT_PRIORITY = -1000  # After the finalizers of multiprocessing itself.


class File(io.RawIOBase):
    """The counterpart of io.FileIO. Each write() returns once it is durable and visible to other clients."""

    def __init__(self, handle: _native.Handle, name: StrOrBytesPath, mode: str) -> None:
        self._handle = handle
        self.name = name
        self.mode = mode

    def readable(self) -> bool:
        return "r" in self.mode or "+" in self.mode

    def writable(self) -> bool:
        return "r" not in self.mode or "+" in self.mode

    def seekable(self) -> bool:
        return True

    def _get_handle(self, is_supported: bool = True) -> _native.Handle:
        if self.closed:
            raise ValueError("I/O operation on closed file")
        if not is_supported:
            raise io.UnsupportedOperation(f"not supported by a file with mode={self.mode!r}")
        return self._handle

    seek = _native.seek_raw_file
    read = readall = _native.read_raw_file
    readinto = _native.read_raw_file_into
    write = _native.write_raw_file

    def truncate(self, size: int | None = None, /) -> int:
        size = self.tell() if size is None else size
        if size < 0:
            raise OSError(errno.EINVAL, f"size={size} is negative", self.name)
        self._get_handle(self.writable()).truncate(size)
        return size

    def stat(self) -> os.stat_result:
        return self._get_handle().stat()

    def fsync(self) -> None:
        """Makes the earlier writes durable and visible, or raises the error of one of them."""
        self._get_handle().flush()

    def flush(self) -> None:
        if not self._get_handle().is_inherited() and self.writable():
            self.fsync()

    def flock(self, operation: int) -> None:
        """Like fcntl.flock, across clients. Flush a buffered file object before its lock is released."""
        lock_mode = _LOCK_MODES.get(operation & ~fcntl.LOCK_NB)
        if lock_mode is None:
            raise OSError(errno.EINVAL, f"operation={operation} is not LOCK_SH, LOCK_EX or LOCK_UN", self.name)
        self._get_handle().change_flock(lock_mode, not operation & fcntl.LOCK_NB)

    def close(self) -> None:
        if self.closed:
            return
        try:
            super().close()
        finally:
            if not self._handle.is_inherited():
                self._handle.close()


class QueuedFile(File):
    """The view of `file` that a buffer writes to. Its writes are durable after flush() or close() of either."""

    def __init__(self, file: File) -> None:
        super().__init__(file._handle, file.name, file.mode)
        self._file = file

    # No Python code, because a buffer would replace the exception of a signal handler with a ValueError.
    closed = property(operator.attrgetter("_file.closed"))  # type: ignore[assignment]
    write = _native.queue_raw_write

    def close(self) -> None:
        self._file.close()

    def __del__(self) -> None:
        """Leaves the file open, which detach() may have returned."""


def _flush_in_worker(reference: weakref.ref[File]) -> None:
    file = reference()
    if file is not None and not file.closed and sys.modules["multiprocessing"].parent_process() is not None:
        file.flush()


def _register_exit_flush(file: File) -> None:
    """A multiprocessing worker ends with os._exit, which skips the library's exit hook."""
    sys.modules["multiprocessing.util"].Finalize(file, _flush_in_worker, (weakref.ref(file),), None, _EXIT_PRIORITY)


def add_buffer(raw: File, buffer_bytes: int) -> io.BufferedIOBase:
    if not raw.writable():
        return io.BufferedReader(raw, buffer_bytes)
    return (io.BufferedRandom if raw.readable() else io.BufferedWriter)(QueuedFile(raw), buffer_bytes)


def open_file(
    connection: _native.Connection,
    path: StrOrBytesPath,
    mode: str,
    buffering: int,
    permissions: int,
    text_options: dict[str, Any],
) -> Any:
    """Builds the same layers as the built-in open(). Validates every argument before the file is changed."""
    letters = set(mode)
    is_binary = "b" in letters
    if len(letters) != len(mode) or letters - set("rwxabt+") or len(letters & set("rwxa")) != 1 or letters >= set("bt"):
        raise ValueError(f"invalid mode: {mode!r}")
    if is_binary and any(value is not None for value in text_options.values()):
        raise ValueError("binary mode takes no encoding, errors or newline")
    buffer_bytes = buffering if operator.index(buffering) > 1 else BUFFER_BYTES
    io.BufferedRandom(io.BytesIO(), buffer_bytes)  # type: ignore[arg-type]
    if not is_binary:
        if buffering == 0:
            raise ValueError("text mode requires buffering")
        io.TextIOWrapper(io.BytesIO(), **text_options)

    handle = connection.open(
        path, "r" not in letters, "x" in letters, "w" in letters, "a" in letters, buffering == 0, permissions
    )
    raw = File(handle, path, mode)
    if raw.writable() and hasattr(utilities := sys.modules.get("multiprocessing.util"), "Finalize"):
        _register_exit_flush(raw)
        # A worker of the fork server clears its finalizers after it has imported the main module.
        utilities.register_after_fork(raw, _register_exit_flush)  # type: ignore[union-attr]
    if buffering == 0:
        return raw
    buffered: Any = LayeredFile(add_buffer(raw, buffer_bytes), raw)
    if is_binary:
        return buffered
    text_file: Any = add_text_layer(buffered, line_buffering=buffering == 1, **text_options)
    text_file.mode = mode
    return text_file
