"""Pairs the sources of copy(), get() and put() with their targets, by the rules of fsspec 2026.9."""

from __future__ import annotations

import collections
import dataclasses
import errno
import functools
import posixpath
from typing import Any, Hashable, Iterable, NamedTuple, NoReturn

from fsspec.utils import isfilelike

from .filesystem_pattern import Node, Pattern, expand_arguments, has_trailing_slash, is_single_path, raise_not_found
from .filesystem_tree import Tree


class CopyPaths(NamedTuple):
    """As in transfer/copy_options.h. A symlink to a regular file is always followed."""

    source: str
    target: str
    follows_directory_symlink: bool
    is_only_traversed: bool


def is_within(path: str, directory: str) -> bool:
    return path == directory or path.startswith(directory.rstrip("/") + "/")


def add_ancestors(paths: Iterable[str]) -> set[str]:
    result: set[str] = set()
    for path in paths:
        while path not in result:
            result.add(path)
            path = posixpath.dirname(path)
    return result


def group_equal_targets(tree: Tree, targets: list[str]) -> list[list[int]]:
    """Returns the indexes of each set of several `targets` that are one name, also through symlinks to directories.

    Only a repeated last name costs a request, for each of its directories.
    """
    @functools.cache
    def identify_directory(path: str) -> Hashable:
        try:
            return tree.identify_directory(path)
        except (FileNotFoundError, NotADirectoryError):  # The copy creates the directory, or reports the error.
            return path if posixpath.dirname(path) == path else identify_name(path)

    def identify_name(path: str) -> Hashable:
        return identify_directory(posixpath.dirname(path)), posixpath.basename(path)

    name_counts = collections.Counter(posixpath.basename(target) for target in targets)
    groups = collections.defaultdict(list)
    for index, target in enumerate(targets):
        if name_counts[posixpath.basename(target)] > 1:
            groups[identify_name(target)].append(index)
    return [indexes for indexes in groups.values() if len(indexes) > 1]


def raise_shared_target(target: str, source_count: int) -> NoReturn:
    raise FileExistsError(errno.EEXIST, f"{source_count} sources have this target", target)


@dataclasses.dataclass
class Operand:
    """The expansion of `pattern` is copied, and `source_root` corresponds to `target_root`."""

    pattern: Pattern
    source_root: str
    target_root: Any  # A path, or for get() a file object.
    is_target_directory: bool = False  # The caller has named `target_root`, so it may be a symlink to a directory.
    omits_empty_directories: bool = False
    parent_paths: set[str] = dataclasses.field(default_factory=set)  # The directories that contain a match.

    def find_target(self, path: str) -> str | None:
        if path == self.source_root:
            return self.target_root + ("/" if self.is_target_directory else "")
        if not is_within(path, self.source_root):
            return None
        return posixpath.join(self.target_root, path.removeprefix(self.source_root).lstrip("/"))

    def is_copied(self, node: Node) -> bool:
        if node.is_directory and node.path in self.parent_paths:
            return is_within(node.path, self.source_root)
        return node.is_selected and not (node.is_directory and self.omits_empty_directories)


@dataclasses.dataclass
class OperandPlanner:
    source_tree: Tree
    target_tree: Tree
    recursive: bool = False
    maxdepth: int | None = None

    def plan_operands(self, source: Any, target: Any) -> list[Operand]:
        if is_single_path(source) and is_single_path(target):
            pattern = Pattern(self.source_tree, source, self.recursive, self.maxdepth)
            if pattern.components:
                return self._plan_pattern(pattern, source, target)
            return self._plan_name(pattern, target)
        if isfilelike(target):
            return [self.plan_pair(node.path, target) for node in expand_arguments(self.source_tree, source)]
        if is_single_path(source):  # Each name of the expansion has its own target.
            nodes = expand_arguments(self.source_tree, source, self.recursive, self.maxdepth)
            planner = OperandPlanner(self.source_tree, self.target_tree)
        else:
            nodes, planner = expand_arguments(self.source_tree, source) if source or target else [], self
        if is_single_path(target):
            directory = self.target_tree.normalize_path(target)
            target = [_join_name(directory, node.path) for node in nodes]
        if len(nodes) != len(target):
            raise ValueError(f"the copy has {len(nodes)} sources, but {len(target)} targets")
        for node in nodes if self.recursive else []:
            self.source_tree.operations.lstat(node.path)
        operands = [planner.plan_pair(node.path, path) for node, path in zip(nodes, target)]
        self._check_targets(operands)
        return operands

    def plan_pair(self, source: Any, target: Any) -> Operand:
        """`source` is no pattern, and `target` names its copy unless a file is copied to a path that ends in "/"."""
        pattern = Pattern(self.source_tree, source, self.recursive, self.maxdepth, is_literal=True)
        if not is_single_path(target) and hasattr(target, "write"):
            return Operand(pattern, pattern.path, target)
        target_path = self.target_tree.normalize_path(target)
        if has_trailing_slash(target) and not self.source_tree.predicates.isdir(pattern.path):
            return Operand(pattern, pattern.path, _join_name(target_path, pattern.path))
        return Operand(pattern, pattern.path, target_path, is_target_directory=has_trailing_slash(target))

    def _plan_name(self, pattern: Pattern, target: Any) -> list[Operand]:
        target_path = self.target_tree.normalize_path(target)
        is_directory = self.source_tree.predicates.isdir(pattern.path)
        keeps_name = has_trailing_slash(target) or self.target_tree.predicates.isdir(target_path)
        keeps_name &= not (is_directory and pattern.has_trailing_slash)
        target_root = _join_name(target_path, pattern.path) if keeps_name else target_path
        operand = Operand(pattern, pattern.path, target_root, is_directory and target_root == target_path)
        if not is_directory or (self.recursive and self.maxdepth is None):
            return [operand]
        operand.omits_empty_directories = True
        operand.parent_paths = add_ancestors(node.path for node in pattern.expand() if not node.is_directory)
        return [operand] if operand.parent_paths else []

    def _plan_pattern(self, pattern: Pattern, source: Any, target: Any) -> list[Operand]:
        """The deepest directory that contains the whole expansion corresponds to `target`."""
        copies_trees = self.recursive and self.maxdepth is None
        nodes = (Pattern(self.source_tree, source) if copies_trees else pattern).expand()
        if not nodes:
            raise_not_found(pattern.path)
        paths = [node.path for node in nodes if copies_trees or not node.is_directory]
        if not paths:
            return []
        source_root = "/".join(posixpath.commonprefix([path.split("/") for path in paths])) or "/"
        has_entries = copies_trees and nodes[0].is_directory and self.source_tree.operations.listdir(paths[0])
        if len(paths) == 1 and not has_entries:
            source_root = posixpath.dirname(source_root)
        parent_paths = add_ancestors(map(posixpath.dirname, paths))
        return [Operand(pattern, source_root, self.target_tree.normalize_path(target), is_target_directory=True,
                        omits_empty_directories=not copies_trees, parent_paths=parent_paths)]

    def _check_targets(self, operands: list[Operand]) -> None:
        """Refuses different files with one target. Only a repeated target costs a stat."""
        operands = [operand for operand in operands if isinstance(operand.target_root, str)]
        predicates = self.target_tree.predicates
        for indexes in group_equal_targets(self.target_tree, [operand.target_root for operand in operands]):
            target = operands[indexes[0]].target_root
            sources = {operands[index].source_root for index in indexes}
            # A write to a device such as /dev/null replaces nothing.
            if len(sources) > 1 and (predicates.isfile(target) or not predicates.exists(target)):
                if (file_count := sum(map(self.source_tree.predicates.isfile, sources))) > 1:
                    raise_shared_target(target, file_count)


def _join_name(directory: str, source: str) -> str:
    name = posixpath.basename(source)
    return directory if name in ("", ".", "..") else posixpath.join(directory, name)
