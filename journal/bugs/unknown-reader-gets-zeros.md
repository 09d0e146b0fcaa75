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
