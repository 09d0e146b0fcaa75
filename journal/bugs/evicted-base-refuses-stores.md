# `msync` fails for a mapped page whose base was evicted, after another mount's write
Status: open

A model found it in a comparison of the documents with the known issues. Once a mount has over 256 MiB of pages of files that are open with `O_RDWR`,
a store in a page that another mount changes too is not written, and `msync` fails with `EIO`. No confirmed data is lost.

**Cause.** The kernel writes back whole pages. Without its [copy of the page](../page-cache.md#writing-only-the-stores), the mount cannot tell the stores from the other mount's bytes.

**Attempts.** Writing the whole page silently undid the other mount's bytes. Dropping the kernel's pages with their bases was rejected, because it caps the
cache of every file that is open with `O_RDWR`.

**Test.** `test_mount_foreign_changes.py::test_store_and_foreign_write_share_a_page_whose_base_was_evicted`.
