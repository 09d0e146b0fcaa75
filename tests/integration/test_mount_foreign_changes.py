"""Another mount changes a file while this one has data that it has not sent yet."""
import errno
import os

import pytest

from known_issues import expect_failure
from mount_support import MIB, requires_fuse
from test_mount_mapped_writes import evict_page_bases, mapped_file  # noqa: F401

pytestmark = requires_fuse


def test_large_flush_keeps_an_mtime_that_directly_follows_the_write(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.write(bytes(3 * MIB))
        os.utime(directories[1] / "file", (1000, 1000))
    status = os.stat(directories[1] / "file")
    assert status.st_size == 3 * MIB
    with expect_failure("slow-flush-replaces-explicit-mtime"):
        assert status.st_mtime == 1000


@pytest.mark.native_only
def test_store_and_foreign_write_share_a_page_whose_base_was_evicted(directories, mapped_file):  # noqa: F811
    _, mapping = mapped_file
    mapping[:1] = b"A"
    evict_page_bases(directories[0])
    with open(directories[1] / "file", "r+b", buffering=0) as other_file:
        os.pwrite(other_file.fileno(), b"B", 1)
    with expect_failure("evicted-base-refuses-stores", errno.EIO):
        mapping.flush()
    with open(directories[1] / "file", "rb") as other_file:
        assert other_file.read(2) == b"AB"
