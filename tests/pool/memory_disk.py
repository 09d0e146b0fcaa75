"""A private ext4 file system in memory for each entry. See journal/test-pool.md.

On a disk that all entries share, each fdatasync of a server waits for the writes of some hundred other servers.
"""
import contextlib
import ctypes
import os
import subprocess
import tempfile
from typing import Iterator

CLONE_NEWNS = 0x20000
CAPACITY_BYTES = 64 << 30  # Only the allocated blocks occupy memory.
INODE_COUNT = 1 << 20


def mount_memory_disk(directory: str) -> None:
    """The mounts and the loop device end with the last process of the mount namespace."""
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={CAPACITY_BYTES}", "tmpfs", directory], check=True)
    image_path = f"{directory}/disk.image"
    with open(image_path, "wb") as image:
        image.truncate(CAPACITY_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", str(INODE_COUNT), "-J", "size=32", "-E",
                    "lazy_itable_init,lazy_journal_init", image_path], check=True)
    subprocess.run(["mount", "-o", "loop,discard,noinit_itable", image_path, directory], check=True)


@contextlib.contextmanager
def create_temporary_directory() -> Iterator[str]:
    """Moves this process to a new mount namespace. Without privileges, the directory is on the shared disk."""
    with tempfile.TemporaryDirectory(prefix="hlfs-", ignore_cleanup_errors=True) as directory:
        is_mountable = os.access("/dev/loop-control", os.W_OK) and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        if is_mountable:
            mount_memory_disk(directory)
        os.chmod(directory, 0o1777)
        try:
            yield directory
        finally:
            if is_mountable:
                subprocess.run(["umount", "--lazy", directory, directory], check=True)
