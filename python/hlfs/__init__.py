"""The hlfs client. `hlfs.filesystem` adds an fsspec file system for hlfs:// URLs."""

from .client import Client, SpaceUsage, make_temporary_path
from .file import File

__all__ = ["Client", "File", "SpaceUsage", "make_temporary_path"]
