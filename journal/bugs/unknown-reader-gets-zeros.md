# A reader that the mount does not know can get zeros from a growing file
Status: open

- **Found by:** a developer model, by reading the kernel. Not observed.
- **Cause:** the [wait for the readers](growing-file-reads-zeros.md) needs their thread ids. Requests carry none for a caller outside
  the mount's PID namespace. Since Linux 6.5, `filemap_splice_read` sends no request for a cached page; the thread must then be preempted
  inside the kernel.
- **Attempts:** the mount also records openers and the callers of short `READ`s. It forgets a thread that has computed for 20 ms, which
  would otherwise limit every writer to about 50 extensions a second. `direct_io` [loses data](read-into-mapping-is-lost.md). Without a
  request, nothing can be refused.
- **Test:** `test_mount_delayed_readers.py::test_preempted_splice_of_an_inherited_descriptor_sees_no_zeros`, which needs `preempt=full` to
  fail.
- **Proof** (Linux 6.1 and 6.12): `filemap_read` and `filemap_splice_read` keep the page from `filemap_get_pages`, read the size afterwards, and send no request in between.
  So the padding must be replaced before the size rises, or the reader must have passed. `fuse_notify_store` raises the size before it copies, and no other notification changes a page.
  No notification waits for a page's references, and a request with thread id 0 names no thread to wait for. That leaves `direct_io`, which refuses `MAP_SHARED` on 6.1
  (`fuse_file_mmap`) and [gives io_uring wrong bytes](append-read-at-assumed-offset.md) on 7.3.
