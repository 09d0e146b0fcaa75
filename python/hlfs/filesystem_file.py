"""The file objects of HlfsFileSystem."""

from __future__ import annotations

from typing import Any

from .file import BUFFER_BYTES, add_buffer
from .layered_file import LayeredFile


def _reopen_file(filesystem: Any, path: str, mode: str, position: int) -> FileSystemFile:
    file = FileSystemFile(filesystem, path, mode)
    file.seek(position)
    return file


class FileSystemFile(LayeredFile):
    """A buffered file with the attributes that fsspec uses."""

    blocksize = BUFFER_BYTES

    def __init__(self, filesystem: Any, path: str, mode: str, **open_options: int) -> None:
        """`mode` is a binary mode."""
        raw = filesystem.client.open(path, mode, **open_options).detach()  # With buffering=0, no error would persist.
        super().__init__(add_buffer(raw, BUFFER_BYTES), raw)
        self.fs, self.path = filesystem, path

    @property
    def closed(self) -> bool:
        return super().closed

    @closed.setter
    def closed(self, is_closed: bool) -> None:
        """fsspec's blockcache assigns True after close()."""

    @property
    def size(self) -> int:
        if self.closed:
            return self.fs.size(self.path)
        if self.writable():
            self.flush()
        return self.raw.stat().st_size

    def _fetch_range(self, start: int, end: int) -> bytes:
        self.seek(start)
        return self.read(end - start)

    def __reduce_ex__(self, protocol: Any) -> tuple[Any, ...]:
        if self.writable():
            raise TypeError(f"cannot pickle a file with mode={self.mode!r}")
        return _reopen_file, (self.fs, self.path, self.mode, self.tell())
