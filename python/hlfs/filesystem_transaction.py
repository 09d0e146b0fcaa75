"""fsspec transactions: each file is written under a temporary name, and renamed at the commit."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import os
import posixpath
import stat
from typing import Any, Iterator, NoReturn, Sequence

import fsspec.transaction

from .client import Client, make_temporary_path
from .filesystem_file import FileSystemFile

_MAXIMUM_SYMLINK_COUNT = 40


def trace_path(client: Client, path: str, *, follow_symlinks: bool = True) -> list[str]:
    """Returns the canonical path of each entry that the resolution of `path` looks up, ending with the result.

    What cannot be resolved, such as a symlink loop or the components after a missing entry, remains in the result.
    """
    entries, current_path, symlink_count = ["/"], "/", 0
    names = path.split("/")
    while names:
        name = names.pop(0)
        directory, current_path = current_path, posixpath.normpath(posixpath.join(current_path, name))
        entries.append(current_path)
        if name in ("", ".", "..") or not (names or follow_symlinks):
            continue
        mode = 0
        with contextlib.suppress(FileNotFoundError):
            mode = client.lstat(current_path).st_mode
        if stat.S_ISLNK(mode):
            symlink_count += 1
            if symlink_count > _MAXIMUM_SYMLINK_COUNT:
                return [*entries, path]
            target = client.readlink(current_path)
            current_path, names = "/" if target.startswith("/") else directory, target.split("/") + names
        elif not stat.S_ISDIR(mode):
            return [*entries, "/".join([current_path, *names])]
    return entries


def raise_uncommitted(path: str) -> NoReturn:
    raise ValueError(f"{path!r} is part of a transaction that has not been committed")


def _copy_xattrs(client: Client, source: str, target: str) -> None:
    """A concurrent removal of `source` or of one attribute is no error."""
    with _suppress_removal():
        for name in client.listxattr(source):
            with _suppress_removal():
                client.setxattr(target, name, client.getxattr(source, name))


@contextlib.contextmanager
def _suppress_removal() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENODATA, errno.ESTALE):
            raise


@dataclasses.dataclass(eq=False)
class UncommittedCopy:
    """A complete copy at the temporary `path`."""

    client: Client
    path: str
    target_entries: list[str]
    source_entries: list[str]
    may_replace: bool

    @property
    def resolved_path(self) -> str:
        return self.target_entries[-1]

    def finish_writes(self) -> None:
        """The copy has closed the file."""

    def commit(self) -> None:
        self.client.rename(self.path, self.resolved_path, replace=self.may_replace)

    def discard(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.client.unlink(self.path)


class UncommittedFile(FileSystemFile):
    def __init__(self, filesystem: Any, path: str, mode: str) -> None:
        if "a" in mode or "r" in mode:
            raise ValueError(f"a transaction cannot change a file in place, as mode={mode!r} would")
        self._may_replace = "x" not in mode
        if not self._may_replace and filesystem.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        self.target_entries = trace_path(filesystem.client, path)
        self.resolved_path, replaced = self.target_entries[-1], None
        with contextlib.suppress(FileNotFoundError):
            replaced = filesystem.client.stat(self.resolved_path)
        open_options = {"permissions": replaced.st_mode & 0o777} if replaced else {}
        super().__init__(filesystem, make_temporary_path(self.resolved_path), mode.replace("w", "x"), **open_options)
        if replaced:
            filesystem.client.chown(self.path, replaced.st_uid, replaced.st_gid)
            _copy_xattrs(filesystem.client, self.resolved_path, self.path)
        self.final_path = path
        self.source_entries: list[str] = []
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


def complete_files(files: Sequence[UncommittedFile | UncommittedCopy], commit: bool = True) -> None:
    """Commits `files` in order, and discards those that it does not commit."""
    pending_files = list(reversed(files))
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


class Transaction(fsspec.transaction.Transaction):
    """Also ends after an error. Otherwise the file system would never commit a later write."""

    files: list[UncommittedFile | UncommittedCopy]

    def __init__(self, filesystem: Any) -> None:
        super().__init__(filesystem)
        # The files at the start of each open `with` block, or None for the block that ends the transaction.
        self._savepoints: list[set[UncommittedFile | UncommittedCopy] | None] = []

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
            later_files = [file for file in self.files if file not in earlier_files]
            self.files = [file for file in self.files if file in earlier_files]
            complete_files(later_files, commit=False)

    def start(self) -> None:
        if self.fs._intrans and (self.files or self._savepoints):
            raise ValueError(f"a transaction with {len(self.files)} uncommitted files is in progress")
        self.files, self.fs._intrans = [], True

    def check_independence(self, path: str, *, removes_content: bool = False) -> None:
        """Refuses an immediate operation on the entry `path` that would precede an earlier, uncommitted one."""
        if not self.files:
            return
        entry = trace_path(self.fs.client, path, follow_symlinks=False)[-1]
        for file in self.files:
            if entry in (file.path, *file.target_entries) or (removes_content and entry in file.source_entries):
                raise_uncommitted(path)

    def has_uncommitted_write(self, path: str) -> bool:
        """Whether the commit will create or replace the file that `path` resolves to."""
        written_paths = {file.resolved_path for file in self.files}
        return bool(written_paths) and trace_path(self.fs.client, path)[-1] in written_paths

    def check_content_independence(self, path: str) -> None:
        """Like check_independence, for an operation on the file that `path` resolves to."""
        if self.has_uncommitted_write(path):
            raise_uncommitted(path)

    def get_final_names(self) -> dict[str, str]:
        """By temporary name. That is random, so it identifies a file under every path of its directory."""
        return {posixpath.basename(file.path): posixpath.basename(file.resolved_path) for file in self.files}

    def complete(self, commit: bool = True) -> None:
        files, self.files = self.files, []
        self.fs._intrans = False
        complete_files(files, commit)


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
