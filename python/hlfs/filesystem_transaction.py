"""fsspec transactions: each file is written under a temporary name, and renamed at the commit."""

from __future__ import annotations

import contextlib
import errno
import os
from typing import Any

import fsspec.transaction

from .client import make_temporary_path
from .filesystem_file import FileSystemFile


class UncommittedFile(FileSystemFile):
    def __init__(self, filesystem: Any, path: str, mode: str) -> None:
        if "a" in mode or "r" in mode:
            raise ValueError(f"a transaction cannot change a file in place, as mode={mode!r} would")
        self._may_replace = "x" not in mode
        if not self._may_replace and filesystem.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        super().__init__(filesystem, make_temporary_path(path), mode.replace("w", "x"))
        self.final_path = path
        self.source_path: str | None = None  # For a copy.
        # The text or compression layer through which the application writes.
        self.outer_layer: Any = self

    def finish_writes(self) -> None:
        """Closes the file, and raises the error of any of its writes."""
        self.outer_layer.close()
        if self.transfer_error:
            raise self.transfer_error

    def commit(self) -> None:
        self.finish_writes()
        self.fs.client.rename(self.path, self.final_path, replace=self._may_replace)
        self.path = self.final_path

    def discard(self) -> None:
        with contextlib.suppress(OSError):
            self.outer_layer.close()
        with contextlib.suppress(FileNotFoundError):
            self.fs.client.unlink(self.name)


class Transaction(fsspec.transaction.Transaction):
    """Also ends after an error. Otherwise the file system would never commit a later write."""

    files: list[UncommittedFile]

    def check_independence(self, path: str, *, removes_content: bool = False) -> None:
        """Refuses an immediate operation on `path` that would precede an earlier, uncommitted one."""
        for file in self.files:
            for used_path in (file.final_path, file.source_path if removes_content else None):
                if used_path and f"{used_path}/".startswith(path.rstrip("/") + "/"):
                    raise ValueError(f"{used_path!r} is part of a transaction that has not been committed")

    def complete(self, commit: bool = True) -> None:
        pending_files, self.files = list(reversed(self.files)), []
        self.fs._intrans = False
        try:
            if commit:
                for file in pending_files:
                    file.finish_writes()
                while pending_files:
                    pending_files[-1].commit()
                    pending_files.pop()
        finally:
            for file in pending_files:
                file.discard()
