# One read through a mount returns parts of two writes
Status: open

- **Found by:** a tester model.
- **Cause:** `filemap_read` copies page by page, and sends no request for a cached page. The mount cannot tell which `READ`s belong to one
  call, so it can neither answer them from one version nor refuse. A file lock avoids it, as on ext4.
- **Attempt:** `direct_io` makes a read of up to 1 MiB one request, but Linux 6.1 then refuses shared mappings, and it [loses
  data](read-into-mapping-is-lost.md). Since small files no longer use it, their reads of several pages can mix writes too.
- **Test:** `test_mount_delayed_readers.py::test_read_within_one_block_returns_the_bytes_of_one_write`.
- **Proof** (Linux 6.1 and 6.12): `fuse_cache_read_iter` takes no lock, and below the size it sends no request. It copies a cached page, and the next one is missing, so a `READ`
  arrives after the write. That request equals the first one of a later call, which must get the new bytes. A local write needs no request at all to be seen in part:
  `fuse_fill_write_pages` unlocks each page after its copy. On Linux 7.3, `direct_io` also [gives io_uring wrong bytes](append-read-at-assumed-offset.md).
