"""The key-value interface of HlfsFileSystem."""

from __future__ import annotations

import errno
import os
from typing import Any

import fsspec

from .filesystem_transaction import trace_path


class Mapper(fsspec.FSMap):
    """The inherited removals hide every error. They and the inherited reads take a missing name as a pattern."""

    def clear(self) -> None:
        """Keeps a symlink that is the root. Like rm(), refuses the root of the file system."""
        directory = trace_path(self.fs.client, self.root)[-1]
        if self.fs.exists(directory):
            self.fs.rm(directory, recursive=True)
            self.fs.makedirs(directory, exist_ok=True)

    def getitems(self, keys: Any, on_error: str = "raise") -> dict[str, Any]:
        paths = {key: self._key_to_str(key) for key in keys}
        contents = self.fs._read_files(dict.fromkeys(paths.values()), on_error="return")
        values = {}
        for key, path in paths.items():
            value = KeyError(key) if isinstance(contents[path], self.missing_exceptions) else contents[path]
            if on_error == "return" or not isinstance(value, BaseException):
                values[key] = value
            elif on_error == "raise":
                raise value
        return values

    def delitems(self, keys: Any) -> None:
        """Like rm(), removes nothing if a key is missing."""
        paths = dict.fromkeys(self._key_to_str(key) for key in keys)
        for path in paths:
            if not self.fs.lexists(path):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
            self.fs.transaction.check_independence(self.fs._strip_protocol(path), removes_content=True)
        for path in paths:
            self.fs.rm_file(path)

    def __getitem__(self, key: str, default: Any = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is not None:
                return default
            raise KeyError(key) from error

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError) as error:
            raise KeyError(key) from error


def register_mapper(filesystem_type: type) -> None:
    """fsspec.get_mapper(url) and pickle construct FSMap itself. Other file systems still get an instance of FSMap."""

    def allocate_mapper(cls: type, root: Any = None, fs: Any = None, *arguments: Any, **options: Any) -> Any:
        return object.__new__(Mapper if cls is fsspec.FSMap and isinstance(fs, filesystem_type) else cls)

    fsspec.FSMap.__new__ = staticmethod(allocate_mapper)
