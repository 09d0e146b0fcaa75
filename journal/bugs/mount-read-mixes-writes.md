# One read through a mount returns parts of two writes
Status: open

- **Found by:** a tester model.
- **Cause:** `filemap_read` copies page by page, and sends no request for a cached page. The mount cannot tell which `READ`s belong to one
  call, so it can neither answer them from one version nor refuse. A file lock avoids it, as on ext4.
- **Attempt:** `direct_io` makes a read of up to 1 MiB one request, but Linux 6.1 then refuses shared mappings, and it [loses
  data](read-into-mapping-is-lost.md). Since small files no longer use it, their reads of several pages can mix writes too.
- **Test:** `test_mount_delayed_readers.py::test_read_within_one_block_returns_the_bytes_of_one_write`.
