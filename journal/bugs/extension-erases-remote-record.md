# `fallocate` or `ftruncate` beside a mapping erased another mount's bytes
Status: fixed

- **Found by:** a tester model, on Linux 7.3: with `fallocate` in 54 of 60 rounds, and with `ftruncate` in 7. Linux 6.1 did not show it.
- **Symptom:** another mount had written beyond the size that this kernel knew. After a local extension, those bytes were zeros on the
  servers. Without a mapping, a reader kept the zeros in its cache, also under a lock.
- **Cause:** a `READ` filled the last page with those bytes before the kernel had the new size. The kernel zeroed the page beyond its former
  size, and the mount took the zeros for stores.
- **Fix:** after a foreign change, `fallocate` raises the kernel's size in the [usual way](../kernel-file-size.md) before its reply. A
  truncation blocks the writeback that this needs. So after such an extension the mount also drops that page once the call has ended, and
  until then ignores the zeros in its tail, except where this mount has changed a byte since.
- **Tests:** `test_mount_extended_files.py`.
- **Cost:** not measured. The fix [lost a program's own zeros](mapped-zero-lost-after-extension.md), and [missed one order](extension-erases-unknown-record.md).
