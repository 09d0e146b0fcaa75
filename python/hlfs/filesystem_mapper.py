"""The key-value interface of HlfsFileSystem."""

from __future__ import annotations

from typing import Any

import fsspec

from .filesystem_transaction import trace_path


class Mapper(fsspec.FSMap):
    """The inherited removals hide every error, and take a missing name as a pattern."""

    def clear(self) -> None:
        """Keeps a symlink that is the root. Like rm(), refuses the root of the file system."""
        directory = trace_path(self.fs.client, self.root)[-1]
        if self.fs.exists(directory):
            self.fs.rm(directory, recursive=True)
            self.fs.makedirs(directory, exist_ok=True)

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError) as error:
            raise KeyError(key) from error

    def __reduce__(self) -> tuple[Any, ...]:
        return Mapper, super().__reduce__()[1]
