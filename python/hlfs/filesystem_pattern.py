"""Glob patterns and recursive expansions, by the rules of fsspec 2026.9 whichever version is installed."""

from __future__ import annotations

import errno
import fnmatch
import glob
import math
import os
import posixpath
import stat
from typing import Any, Iterator, NamedTuple, NoReturn

from .filesystem_transaction import raise_uncommitted
from .filesystem_tree import Entry, Tree


def has_trailing_slash(path: Any) -> bool:
    return os.fsdecode(path).endswith("/")


def is_single_path(argument: Any) -> bool:
    return isinstance(argument, (str, bytes, os.PathLike))


def raise_not_found(path: Any) -> NoReturn:
    raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)


def check_maxdepth(maxdepth: int | None) -> None:
    if maxdepth is not None and maxdepth < 1:
        raise ValueError(f"maxdepth must be at least 1, but is {maxdepth}")


def _split_pattern(tree: Tree, path: str) -> tuple[str, list[str]]:
    """Returns the literal start of `path` and the other components. A prefix that exists is always literal."""
    base, components = path, list[str]()
    prefix, names = path, list[str]()
    while glob.has_magic(prefix):
        parent, name = posixpath.split(prefix)
        names.insert(0, name)
        if glob.has_magic(name):
            if tree.has_name(prefix):
                break
            base, components = parent, list(names)
        prefix = parent
    return base, components


def _separate_recursive_wildcards(names: list[str]) -> list[str]:
    """Turns "**.txt" into "**/*.txt", and merges consecutive "**"."""
    components: list[str] = []
    for name in names:
        if "**" in name[1:]:
            raise ValueError(f"Invalid pattern: '**' can only be an entire path component or its start, not {name!r}")
        if name.startswith("**") and components[-1:] != ["**"]:
            components.append("**")
        if name != "**":
            components.append(name.replace("**", "*"))
    return components


class Node(NamedTuple):
    """A path that is in an expansion, or a directory that can lead to one."""

    path: str
    is_match: bool
    is_selected: bool  # A match, or a descendant of one in a recursive expansion.
    is_directory: bool  # Also true for a symlink to a directory, if that is a match.
    component_indexes: frozenset[int]  # The components that an entry of this directory can match.
    depth: int
    recursion_depth: float  # The number of levels below this directory that are selected without a match.
    parent_id: int | None = None
    details: dict[str, Any] | None = None

    @property
    def needs_listing(self) -> bool:
        return self.is_directory and (bool(self.component_indexes) or self.recursion_depth > 0)


class Pattern:
    """One path argument. Without `components`, it is the literal name `base`. A wildcard follows no symlink."""

    def __init__(self, tree: Tree, argument: Any, recursive: bool = False, maxdepth: int | None = None,
                 *, is_literal: bool = False) -> None:
        check_maxdepth(maxdepth)
        self.tree, self.path = tree, tree.normalize_path(argument)
        self.base, names = (self.path, []) if is_literal else _split_pattern(tree, self.path)
        self.components = _separate_recursive_wildcards(names)
        self.has_trailing_slash = has_trailing_slash(argument)
        # A match of a wildcard is the first of `maxdepth` levels.
        self._recursion_depth = (maxdepth or math.inf) - bool(self.components) if recursive else 0
        self._depth_limit = self.components.index("**") + maxdepth if maxdepth and "**" in self.components else math.inf
        if self.components and tree.transaction:
            tree.transaction.check_content_independence(self.path)

    @property
    def may_match_nothing(self) -> bool:
        """Brackets without a match are more likely part of a missing name."""
        return any("*" in component or "?" in component for component in self.components)

    def _add_skipped_wildcards(self, indexes: set[int]) -> set[int]:
        return indexes | {index + 1 for index in indexes if self.components[index:index + 1] == ["**"]}

    def make_root(self) -> Node:
        """Assumes that `base` is a directory."""
        indexes, end_index = self._add_skipped_wildcards({0}), len(self.components)
        is_match = end_index in indexes
        recursion_depth = self._recursion_depth if is_match else 0
        return Node(self.base, is_match, is_match, True, frozenset(indexes - {end_index}), 0, recursion_depth)

    def _make_child(self, parent: Node, entry: Entry) -> Node:
        path, is_directory = posixpath.join(parent.path, entry.name), entry.type_bits == stat.S_IFDIR
        indexes, end_index, is_match = set(), len(self.components), False
        for index in parent.component_indexes:
            component = self.components[index]
            if component == "**" or fnmatch.fnmatchcase(entry.name, component):
                is_match |= index + 1 == end_index
                indexes.add(index if component == "**" else index + 1)
        indexes = self._add_skipped_wildcards(indexes) if is_directory else set()
        is_match |= end_index in indexes
        if is_match and entry.type_bits == stat.S_IFLNK:
            is_directory = self.tree.predicates.isdir(path)
        is_match &= is_directory or not self.has_trailing_slash
        depth = parent.depth + 1
        return Node(
            path, is_match, is_match or parent.recursion_depth > 0, is_directory,
            frozenset(indexes - {end_index} if depth < self._depth_limit else ()), depth,
            max(parent.recursion_depth - 1, self._recursion_depth if is_match else 0), details=entry.details)

    def select_children(self, parent: Node, entries: list[Entry]) -> Iterator[tuple[int, Node]]:
        """Yields indexes of `entries`. Refuses an expansion that the commit of the transaction would extend."""
        final_names = self.tree.transaction.get_final_names() if self.tree.transaction else {}
        names = {entry.name for entry in entries} if final_names else set()
        for index, entry in enumerate(entries):
            if final_name := final_names.get(entry.name):
                child = self._make_child(parent, entry._replace(name=final_name))
                if child.is_selected and final_name not in names:
                    raise_uncommitted(child.path)
            elif (child := self._make_child(parent, entry)).is_selected or child.needs_listing:
                yield index, child

    def expand(self) -> list[Node]:
        """Returns the selected nodes that exist, sorted by path."""
        root = self.make_root()
        try:
            directories = [(root, self.tree.resolve_directory(self.base))]
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                raise
            return [root._replace(is_directory=False)] if not self.components and self.tree.has_name(self.base) else []
        nodes = [root] if root.is_selected else []
        while directories:
            directory, directory_id = directories.pop()
            entries = self._list_directory(directory, directory_id) if directory.needs_listing else []
            for index, child in self.select_children(directory, entries):
                if child.is_selected:
                    nodes.append(child._replace(parent_id=directory_id))
                if child.needs_listing and entries[index].type_bits == stat.S_IFLNK:
                    directories.append((child, self.tree.resolve_directory(child.path)))
                elif child.needs_listing:
                    directories.append((child, entries[index].file_id))
        return sorted(nodes, key=lambda node: node.path)

    def _list_directory(self, directory: Node, directory_id: int) -> list[Entry]:
        try:
            return self.tree.list_entries(directory.path, directory_id)
        except (FileNotFoundError, NotADirectoryError):
            return []
        except PermissionError:
            if self.is_skipped(directory):
                return []
            raise

    def is_skipped(self, directory: Node) -> bool:
        """As in a shell, a wildcard matches nothing in an unreadable local directory."""
        if directory.depth == 0 or directory.recursion_depth > 0 or self.tree.operations is not os:
            return False
        return not os.access(directory.path, os.R_OK, effective_ids=True)


def expand_arguments(tree: Tree, arguments: Any, recursive: bool = False, maxdepth: int | None = None) -> list[Node]:
    """Keeps the order of a list, and its duplicates. Without `recursive`, a literal name need not exist."""
    nodes = []
    for argument in [arguments] if is_single_path(arguments) else arguments:
        pattern = Pattern(tree, argument, recursive, maxdepth)
        expansion = pattern.expand() if pattern.components or recursive else []
        if not expansion and not pattern.may_match_nothing:
            if recursive:
                raise_not_found(pattern.path)
            expansion = [Pattern(tree, pattern.path, is_literal=True).make_root()]
        nodes += expansion
    if not nodes:
        raise_not_found(arguments)
    return nodes


def find_existing_matches(tree: Tree, argument: Any) -> list[str]:
    """For removals and renames, so "DIRECTORY/**" excludes the directory itself."""
    pattern = Pattern(tree, argument)
    if not pattern.components and tree.has_name(pattern.path):
        return [pattern.path]
    return [node.path for node in pattern.expand() if node.depth > 0] or raise_not_found(pattern.path)
