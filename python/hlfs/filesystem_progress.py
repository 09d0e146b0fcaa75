"""Reports the progress of a parallel copy to an fsspec.Callback."""

from __future__ import annotations

from typing import Any

import fsspec


class CopyProgress:
    """The callback counts files, and its size grows as directories are listed. Each of its branches counts bytes."""

    def __init__(self, callback: Any, *, counts_bytes: bool = False) -> None:
        """With `counts_bytes`, the callback is the branch of the only file."""
        self._callback, self._counts_bytes = fsspec.Callback.as_callback(callback), counts_bytes
        self.is_observed = not isinstance(self._callback, fsspec.callbacks.NoOpCallback)
        self._file_count = 0
        self._branches: dict[tuple[str, Any], tuple[Any, int]] = {}  # With the reported offset.

    def add_files(self, file_count: int) -> None:
        self._file_count += file_count
        if not self._counts_bytes:
            self._callback.set_size(self._file_count)

    def _create_branch(self, source: str, target: Any, size: int) -> Any:
        if self._counts_bytes:
            branch = self._callback
        elif hasattr(type(self._callback), "branched"):
            branch = self._callback.branched(source, target)
        else:  # fsspec 2022.11.
            options: dict[str, Any] = {}
            self._callback.branch(source, target, options)
            branch = fsspec.Callback.as_callback(options.get("callback"))
        branch.set_size(size)
        return branch

    def report_offset(self, source: str, target: Any, offset: int, size: int, is_complete: bool) -> None:
        key = (source, target)
        if key not in self._branches:
            self._branches[key] = (self._create_branch(source, target, size), 0)
        branch, reported_offset = self._branches.pop(key)
        if offset > reported_offset:
            branch.relative_update(offset - reported_offset)
        if not is_complete:
            self._branches[key] = (branch, offset)
        elif not self._counts_bytes:
            branch.close()
            self._callback.relative_update(1)
