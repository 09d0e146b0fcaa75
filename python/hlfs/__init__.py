"""The hlfs client. `hlfs.filesystem` adds an fsspec file system for hlfs:// URLs."""

from .client import Client, SpaceUsage
from .file import File

__all__ = ["Client", "File", "SpaceUsage"]
