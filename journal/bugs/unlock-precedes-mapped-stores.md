# The next holder of a lock misses the previous holder's mapped stores
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process stores through a shared mapping of one file, and unlocks another. The next holder, on another mount, reads the former byte through a descriptor
  that was already open. With `pwrite` in place of the store, it reads the new one.
- **Cause:** An [unlock](../write-fence.md#unlocks) waits for the writes that the mount has received. The kernel sends a store only when it writes the page back.
- **Test:** `test_mount_mapped_unlocks.py::test_release_follows_the_stores_of_an_existing_mapping` and `test_mapped_counter_under_a_lock_file_loses_no_increment` are expected failures.

**Failed attempts.** The mount cannot tell a mapped file from any other that is open with `O_RDWR`, so each unlock must treat all of those. Three alternating runs on four
processors, at a load average of 100 to 240 on 32; times are medians in ms.

| | Present code | Compare their pages, as a recall does | Drop their pages |
|---|---|---|---|
| Unlock beside an unmapped file with 64 MiB of cached pages | 0.64, 0.52, 0.66 | 28, 50, 30 | 15, 25, 19 |
| The next read of that file | 47, 55, 50 | 56, 89, 61 | 184, 278, 214 |
| Query of one row in a cached SQLite database of 32 MB, in WAL mode | 1.9, 2.2, 1.6 | 135, 138, 147 | Not measured |
| MB lost of 16.8 that are [read directly into a mapping](direct-read-into-mapping-is-lost.md) beside unlocks of another file | 0, 0, 0 | 0, 0, 0 | 8.5, 10.2, 9.6 |

The comparison also drops each page whose base was evicted, so it would risk that loss beyond 256 MiB of cached pages.

`syncfs` writes back only dirty pages and drops none. A test program called it before its unlock, on Linux 7.3. It took 0.2 to 0.6 ms, and the reader had the store in 5 of 5 rounds.
Beside an `fsync` of 4,096 scattered pages it had the store in 0 of 5, probably because `fuse_writepages` skips a congested connection. It was not built into the mount.

**Undone** (`1472b5ec`). Before an unlock, a conversion or the `close` of a locked descriptor, the mount read `/proc/PID/maps` of the caller. It compared the pages of the shared writable
mappings with their bases, dropped and committed those with stores, and recalled other mounts' pages. The tests passed: a counter on two mounts reached 400 instead of 194. It had two regressions:

- **Lost direct reads.** An unlock of an unrelated file [dropped pages that a direct read had pinned](direct-read-into-mapping-is-lost.md): 20 and 32 reads of 1 MiB in runs of 2 s. We then skipped each process with an
  `O_DIRECT` descriptor. A tester model still damaged 12 of 30 files with a forked reader, and 5 of 30 with a thread that opens its input for each read; none without the change.
  No check can exclude a read from another file system that starts during the invalidation.
- **Slow unlocks.** The comparison also runs without a store. That tester measured 77 ms instead of 1.0 beside a writable mapping of 128 MiB that was only read, and 422 ms instead of 2.6 with 400 MiB.
  Skipping the mappings without dirty pages in `/proc/PID/smaps` took 2.9 to 6.7 ms for 128 MiB. But that walks all page tables: 25 to 48 ms instead of 0.5 to 2.1 in a process with a heap of 1 GiB.

Without a mapping of another file it was cheap: the SQLite query took 1.42, 1.46 and 1.58 ms instead of 1.03, 1.17 and 0.98, at a load average of 170.
