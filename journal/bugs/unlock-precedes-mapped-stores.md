# The next holder of a lock misses the previous holder's mapped stores
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process stores through a shared mapping of one file, and unlocks another. The next holder, on another mount, reads the former byte through a descriptor
  that was already open. With `pwrite` in place of the store, it reads the new one.
- **Cause:** An [unlock](../write-fence.md#unlocks) waits for the writes that the mount has received. The kernel sends a store only when it writes the page back.
- **Partial fix:** Before an unlock, a conversion or the `close` of a locked descriptor, the mount reads `/proc/PID/maps` of the caller. It compares the pages of the shared
  writable mappings with their bases, commits the stores, and recalls other mounts' outdated pages, as `msync` does.
- **Remainder:** A caller that the mount cannot trace, the mapping of another process that shares the lock, and one that `mprotect` has made read-only.
  A process with an `O_DIRECT` descriptor is skipped too. Without that exception, an unlock of another thread [lost](direct-read-into-mapping-is-lost.md) 20 and 32 direct reads of 1 MiB in runs of 2 s.
  The unlock can still lose the direct read of another process into a page with stores.
- **Tests:** `test_mount_mapped_unlocks.py`, in which a counter on two mounts used to reach 194 instead of 400. `test_release_outside_the_pid_namespace_follows_the_stores` is an expected failure.

**Cost.** Medians in ms of three alternating runs, with three servers on tmpfs and four processors, at a load average of 170 on 32. The check for `O_DIRECT` came later, and runs only in the third and fourth row.

| | Before | After |
|---|---|---|
| Lock and unlock | 0.60, 0.61, 0.60 | 0.53, 0.64, 0.63 |
| The same beside an unmapped file with 64 MiB of cached pages | 0.62, 0.70, 0.57 | 0.78, 0.86, 0.80 |
| The same with a store in a mapping with 1 MiB of cached pages | 0.62, 0.35, 0.48 | 4.4, 4.5, 2.0 |
| The same with 64 MiB | 0.63, 0.64, 0.55 | 60, 93, 80 |
| Query of one row in a cached SQLite database of 32 MB, in WAL mode | 1.03, 1.17, 0.98 | 1.42, 1.46, 1.58 |
| Create, write 4 KiB, close, rename, link, `stat` | 7.7, 10.0, 8.5 | 6.0, 8.8, 6.2 |

The comparison also runs without a store. A tester model measured 77 ms instead of 1.0 for a lock and an unlock beside a writable mapping of 128 MiB that was only read, 422 ms instead of 2.6 with 400 MiB,
and 178 to 216 ms instead of 3.3 for a query of an unrelated SQLite file. A read-only mapping costs nothing. The dirty counts of `/proc/PID/smaps` could skip such a mapping, but they lack a dirty page that the kernel has unmapped.

**Failed attempts, which leave the remainder.** Without `/proc`, the mount cannot tell a mapped file from any other that is open with `O_RDWR`, so each unlock must treat all of those. Three alternating runs on four
processors, at a load average of 100 to 240 on 32; times are medians in ms.

| | No collection | Compare their pages, as a recall does | Drop their pages |
|---|---|---|---|
| Unlock beside an unmapped file with 64 MiB of cached pages | 0.64, 0.52, 0.66 | 28, 50, 30 | 15, 25, 19 |
| The next read of that file | 47, 55, 50 | 56, 89, 61 | 184, 278, 214 |
| Query of one row in a cached SQLite database of 32 MB, in WAL mode | 1.9, 2.2, 1.6 | 135, 138, 147 | Not measured |
| MB lost of 16.8 that are [read directly into a mapping](direct-read-into-mapping-is-lost.md) beside unlocks of another file | 0, 0, 0 | 0, 0, 0 | 8.5, 10.2, 9.6 |

The comparison also drops each page whose base was evicted, so it would risk that loss beyond 256 MiB of cached pages.

`syncfs` writes back only dirty pages and drops none. A test program called it before its unlock, on Linux 7.3. It took 0.2 to 0.6 ms, and the reader had the store in 5 of 5 rounds.
Beside an `fsync` of 4,096 scattered pages it had the store in 0 of 5, probably because `fuse_writepages` skips a congested connection. It was not built into the mount.
