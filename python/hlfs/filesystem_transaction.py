"""fsspec transactions: each file is written under a temporary name, and renamed at the commit."""

from __future__ import annotations

import contextlib
import errno
import os
import posixpath
import stat
from typing import Any

import fsspec.transaction

from .client import Client, make_temporary_path
from .filesystem_file import FileSystemFile

_MAXIMUM_SYMLINK_COUNT = 40


def _find_replaced_file(client: Client, path: str) -> tuple[str, os.stat_result | None]:
    """Follows final symlinks, as open() does. The status is None for a missing file."""
    for _ in range(_MAXIMUM_SYMLINK_COUNT + 1):
        try:
            status = client.lstat(path)
        except FileNotFoundError:
            return path, None
        if not stat.S_ISLNK(status.st_mode):
            return path, status
        path = posixpath.join(posixpath.dirname(path), client.readlink(path))
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)


class UncommittedFile(FileSystemFile):
    def __init__(self, filesystem: Any, path: str, mode: str) -> None:
        if "a" in mode or "r" in mode:
            raise ValueError(f"a transaction cannot change a file in place, as mode={mode!r} would")
        self._may_replace = "x" not in mode
        if not self._may_replace and filesystem.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        self.resolved_path, replaced = _find_replaced_file(filesystem.client, path)
        open_options = {"permissions": replaced.st_mode & 0o777} if replaced else {}
        super().__init__(filesystem, make_temporary_path(self.resolved_path), mode.replace("w", "x"), **open_options)
        if replaced:
            filesystem.client.chown(self.path, replaced.st_uid, replaced.st_gid)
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
        self.fs.client.rename(self.path, self.resolved_path, replace=self._may_replace)
        self.path = self.final_path
        self._leave_transaction()

    def discard(self) -> None:
        with contextlib.suppress(OSError):
            self.outer_layer.close()
        with contextlib.suppress(FileNotFoundError):
            self.fs.client.unlink(self.name)
        self._leave_transaction()

    def _leave_transaction(self) -> None:
        with contextlib.suppress(ValueError):
            self.fs.transaction.files.remove(self)


class Transaction(fsspec.transaction.Transaction):
    """Also ends after an error. Otherwise the file system would never commit a later write."""

    files: list[UncommittedFile]

    def __init__(self, filesystem: Any) -> None:
        super().__init__(filesystem)
        # The files at the start of each open `with` block, or None for the block that ends the transaction.
        self._savepoints: list[set[UncommittedFile] | None] = []

    def __enter__(self) -> Transaction:
        return self.enter_block(owns_transaction=not self.fs._intrans)

    def enter_block(self, *, owns_transaction: bool) -> Transaction:
        self._savepoints.append(None if owns_transaction else set(self.files))
        if not self.fs._intrans:
            self.start()
        return self

    def __exit__(self, exception_type: object, *exception_details: object) -> None:
        earlier_files = self._savepoints.pop()
        if earlier_files is None:
            self.complete(commit=exception_type is None)
        elif exception_type is not None:
            for file in set(self.files) - earlier_files:
                file.discard()

    def start(self) -> None:
        if self.fs._intrans and (self.files or self._savepoints):
            raise ValueError(f"a transaction with {len(self.files)} uncommitted files is in progress")
        super().start()

    def check_independence(self, path: str, *, removes_content: bool = False) -> None:
        """Refuses an immediate operation on `path` that would precede an earlier, uncommitted one."""
        for file in self.files:
            source_path = file.source_path if removes_content else None
            for used_path in (file.final_path, posixpath.normpath(file.resolved_path), file.path, source_path):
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


class StartedTransaction:
    """The result of start_transaction(). Its `with` block ends the transaction; that of fs.transaction is nested."""

    def __init__(self, transaction: Transaction) -> None:
        transaction.start()
        self._transaction = transaction

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transaction, name)

    def __enter__(self) -> Transaction:
        return self._transaction.enter_block(owns_transaction=True)

    def __exit__(self, *exception_details: object) -> None:
        self._transaction.__exit__(*exception_details)
