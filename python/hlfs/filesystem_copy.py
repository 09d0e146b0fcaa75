"""Runs copy(), get() and put() on the implementation of `hlfs put` and `hlfs get`."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import posixpath
import stat
from typing import Any

from . import _native
from .file import BUFFER_BYTES
from .filesystem_operands import CopyPaths, Operand, add_ancestors, is_within
from .filesystem_pattern import Node
from .filesystem_progress import CopyProgress
from .filesystem_transaction import UncommittedCopy, complete_files, trace_path
from .filesystem_tree import Entry, LocalTree, Tree


class _OperandTraversal:
    """Selects the entries of one operand's directories, as the copy lists them."""

    def __init__(self, operand: Operand, target_tree: Tree) -> None:
        self._operand, self._pattern, self._target_tree = operand, operand.pattern, target_tree
        self._is_within_cluster = operand.pattern.tree.operations is target_tree.operations
        root = self._pattern.make_root()
        self._directories = {root.path: root}
        self.is_directory = False
        self.paths_without_target: list[str] = []
        self.root_paths = self._make_paths(root)._replace(follows_directory_symlink=True)
        # A source can contain its target. Of that, only what has existed before the copy is copied.
        self._output_path = self._find_output_path() if self._is_within_cluster and root.needs_listing else None
        self._earlier_paths = add_ancestors(node.path for node in (self._pattern.expand() if self._output_path else []))

    def _find_output_path(self) -> str | None:
        client, base = self._target_tree.operations, self._pattern.base
        source, target = (trace_path(client, path)[-1] for path in (base, self._operand.target_root))
        if source == target or not is_within(target, source):
            return None
        return posixpath.join(base, target.removeprefix(source).lstrip("/"))

    def _is_output(self, path: str) -> bool:
        return bool(self._output_path and is_within(path, self._output_path) and path not in self._earlier_paths)

    def _make_paths(self, node: Node) -> CopyPaths:
        target = self._operand.find_target(node.path) if self._operand.is_copied(node) else ""
        if target is None:
            self.paths_without_target.append(node.path)
        elif target and self._is_within_cluster and (transaction := self._target_tree.transaction):
            transaction.check_independence(node.path)
            transaction.check_content_independence(node.path)
        return CopyPaths(node.path, target or "", node.is_match and node.needs_listing, not target)

    def select_entries(self, path: str, entries: list[Entry]) -> dict[int, CopyPaths]:
        directory, selection = self._directories[path], {}
        for index, child in self._pattern.select_children(directory, entries):
            if self._is_output(child.path):
                continue
            paths = self._make_paths(child)
            if not paths.is_only_traversed or (child.needs_listing and not self._pattern.is_skipped(child)):
                selection[index] = paths
                if child.is_directory:
                    self._directories[child.path] = child
        if not self._operand.is_copied(directory) and any(paths.target for paths in selection.values()):
            self._create_parent(path)
        return selection

    def count_files(self, selection: dict[int, CopyPaths]) -> int:
        return sum(paths.source not in self._directories for paths in selection.values())

    def has_directory(self, path: str) -> bool:
        return path in self._directories

    def _create_parent(self, path: str) -> None:
        """For a directory whose first match has appeared during the copy. Its group gets the permissions of others."""
        target = self._operand.find_target(path)
        if target and not self._operand.is_copied(self._directories[path]):
            self._create_parent(posixpath.dirname(path))
            mode = self._pattern.tree.operations.stat(path).st_mode
            self._target_tree.operations.makedirs(target, stat.S_IRWXU | (mode & mode >> 3 & 7) * 0o11, exist_ok=True)


@dataclasses.dataclass
class CopyRequest:
    """One call. _native.copy_trees reads the public attributes."""

    filesystem: Any
    source_tree: Tree
    target_tree: Tree
    progress: CopyProgress
    is_recursive: bool = False
    is_forced: bool = False
    thread_count: int | None = None
    ignores_missing_operands: bool = False
    ignores_removed_entries: bool = True
    creates_parents: bool = True
    may_replace: bool = True

    def __post_init__(self) -> None:
        self.is_source_local = isinstance(self.source_tree, LocalTree)
        self.is_target_local = isinstance(self.target_tree, LocalTree)
        self.reports_progress, self.report_progress = self.progress.is_observed, self.progress.report_offset
        self._began_in_transaction = self.filesystem._intrans
        self.defers_renames = not self.is_target_local and (self._began_in_transaction or not self.may_replace)
        self.deferred_renames: list[tuple[str, str, str]] = []
        self._traversals: list[_OperandTraversal] = []

    def copy_operands(self, operands: list[Operand]) -> None:
        self.progress.add_files(len(operands))
        operands = [operand for operand in operands if not (self.is_target_local and self._copy_to_stream(operand))]
        if self.creates_parents:
            self._create_parents(operands)
        paths = [operand.target_root for operand in operands]
        if not self.is_source_local and not self.is_target_local:
            paths += {operand.source_root for operand in operands}
        # The order matters if one operand writes what another one reads or writes.
        for batch in [operands] if len(set(paths)) == len(paths) else [[operand] for operand in operands]:
            self._copy_in_parallel(batch)

    def select_entries(
        self, operand_index: int, path: str, entries: list[tuple[str, int, int]]
    ) -> dict[int, CopyPaths]:
        traversal = self._traversals[operand_index]
        if not traversal.has_directory(path):
            raise OSError(errno.EBUSY, "the file was replaced by a directory during the copy", path)
        selection = traversal.select_entries(path, [Entry(*entry) for entry in entries])
        # Each operand has been counted as one file.
        self.progress.add_files(traversal.count_files(selection) - (not traversal.is_directory))
        traversal.is_directory = True
        return selection

    def _create_parents(self, operands: list[Operand]) -> None:
        existing_parents = set()
        for operand in operands:
            parent = posixpath.dirname(operand.target_root)
            try:
                if parent not in existing_parents:
                    self.target_tree.resolve_directory(parent)  # A stat would ask each shard of the directory.
                    existing_parents.add(parent)
            except FileNotFoundError:
                if self.source_tree.has_name(operand.source_root):
                    self.target_tree.operations.makedirs(parent, exist_ok=True)

    def _copy_in_parallel(self, operands: list[Operand]) -> None:
        self._traversals = [_OperandTraversal(operand, self.target_tree) for operand in operands]
        roots = [traversal.root_paths for traversal in self._traversals]
        try:
            _native.copy_trees(self.filesystem.client._get_connection(), roots, self)
        finally:
            self._register_deferred_renames({paths.target for paths in roots})
        for traversal in self._traversals:
            for path in traversal.paths_without_target:
                raise OSError(errno.EBUSY, "this match appeared during the copy, and has no target", path)

    def _register_deferred_renames(self, named_targets: set[str]) -> None:
        renames, self.deferred_renames = self.deferred_renames, []
        if not renames:
            return
        client, files = self.filesystem.client, []
        try:
            for source, target, temporary_path in renames:
                target_entries = trace_path(client, target, follow_symlinks=target in named_targets)
                source_entries = [] if self.is_source_local else trace_path(client, source)
                path = posixpath.join(posixpath.dirname(target_entries[-1]), posixpath.basename(temporary_path))
                files.append(UncommittedCopy(client, path, target_entries, source_entries, self.may_replace))
        except BaseException:
            complete_files(files, commit=False)
            raise
        # A transaction of its own would capture the writes of other threads.
        if self._began_in_transaction and self.filesystem._intrans:
            self.filesystem.transaction.files += files
        else:
            complete_files(files)

    def _copy_to_stream(self, operand: Operand) -> bool:
        """Returns false unless the target is a file object, a pipe, a device or the path of a descriptor."""
        source, target = operand.source_root, operand.target_root
        with contextlib.ExitStack() as stack:
            stream = target
            if isinstance(target, str):
                if operand.is_target_directory or (descriptor := _native.open_output_stream(target)) is None:
                    return False
                stream = stack.enter_context(open(descriptor, "wb"))
            file = stack.enter_context(self.filesystem.open(source, "rb"))
            size = file.size
            while data := file.read(BUFFER_BYTES):
                stream.write(data)
                self.report_progress(source, target, file.tell(), size, False)
            self.report_progress(source, target, file.tell(), size, True)
        return True
