"""One interface to the cluster and to the local file system, for patterns and copies."""

from __future__ import annotations

import os
import posixpath
import stat
from typing import Any, Hashable, NamedTuple

from fsspec.implementations.local import LocalFileSystem

from .filesystem_transaction import Transaction


class Entry(NamedTuple):
    name: str
    file_id: int
    type_bits: int  # Of stat.S_IFMT.
    details: dict[str, Any] | None = None


class LocalTree:
    operations: Any = os  # Or an hlfs.Client.
    predicates: Any = os.path  # Likewise.
    transaction: Transaction | None = None

    def normalize_path(self, argument: Any) -> str:
        return LocalFileSystem._strip_protocol(os.fsdecode(argument)) or "/"

    def has_name(self, path: str) -> bool:
        return os.path.lexists(path)

    def resolve_directory(self, path: str) -> int:
        return os.stat(path + "/").st_ino

    def identify_directory(self, path: str) -> Hashable:
        status = os.stat(path + "/")
        return status.st_dev, status.st_ino

    def list_entries(self, path: str, directory_id: int) -> list[Entry]:
        def get_type_bits(entry: os.DirEntry[str]) -> int:
            return stat.S_IFLNK if entry.is_symlink() else stat.S_IFDIR if entry.is_dir() else stat.S_IFREG

        with os.scandir(path) as entries:
            return [Entry(entry.name, entry.inode(), get_type_bits(entry)) for entry in entries]


class ClusterTree:
    """Lists directories by their ids, so that their replacement has no effect."""

    def __init__(self, filesystem: Any) -> None:
        self.filesystem = filesystem
        self.operations = self.predicates = filesystem.client
        self.transaction: Transaction | None = filesystem.transaction

    def normalize_path(self, argument: Any) -> str:
        return self.filesystem._strip_protocol(argument)

    def has_name(self, path: str) -> bool:
        return self.filesystem.lexists(path)

    def resolve_directory(self, path: str) -> int:
        return self.operations._get_connection().resolve_directory(path)

    def identify_directory(self, path: str) -> Hashable:
        return self.resolve_directory(path)

    def list_entries(self, path: str, directory_id: int) -> list[Entry]:
        return [Entry(*entry) for entry in self.operations._get_connection().list_entries(directory_id, path)]


class DetailedClusterTree(ClusterTree):
    """Lists directories by their paths, with Entry.details."""

    def list_entries(self, path: str, directory_id: int) -> list[Entry]:
        entries = []
        for details in self.filesystem._describe_entries(path):
            is_directory = details["type"] == "directory"
            type_bits = stat.S_IFLNK if details["islink"] else stat.S_IFDIR if is_directory else stat.S_IFREG
            entries.append(Entry(posixpath.basename(details["name"]), details["ino"], type_bits, details))
        return entries


Tree = LocalTree | ClusterTree
