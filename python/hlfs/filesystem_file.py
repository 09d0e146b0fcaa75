"""The file objects of HlfsFileSystem: the io module's buffered files, with the attributes that fsspec uses."""

from __future__ import annotations

import io
from typing import Any

from .file import BUFFER_BYTES


def _reopen_file(filesystem: Any, path: str, mode: str, position: int) -> Any:
    file = open_filesystem_file(filesystem, path, mode)
    file.seek(position)
    return file


class _FsspecAttributes:
    blocksize = BUFFER_BYTES

    @property
    def size(self: Any) -> int:
        if self.closed:
            return self.fs.size(self.path)
        if self.writable():
            self.flush()
        return self.raw.stat().st_size

    def _fetch_range(self: Any, start: int, end: int) -> bytes:
        self.seek(start)
        return self.read(end - start)

    def __reduce_ex__(self: Any, protocol: Any) -> tuple[Any, ...]:
        if self.writable():
            raise TypeError(f"cannot pickle a file with mode={self.mode!r}")
        return _reopen_file, (self.fs, self.path, self.mode, self.tell())


class _Reader(_FsspecAttributes, io.BufferedReader):  # type: ignore[misc]
    pass


class _Writer(_FsspecAttributes, io.BufferedWriter):  # type: ignore[misc]
    pass


class _ReaderWriter(_FsspecAttributes, io.BufferedRandom):  # type: ignore[misc]
    pass


def open_filesystem_file(filesystem: Any, path: str, mode: str) -> Any:
    """`mode` is a binary mode."""
    file_type: Any = _ReaderWriter if "+" in mode else _Reader if "r" in mode else _Writer
    file = file_type(filesystem.client.open(path, mode, buffering=0), BUFFER_BYTES)
    file.fs, file.path = filesystem, path
    return file
