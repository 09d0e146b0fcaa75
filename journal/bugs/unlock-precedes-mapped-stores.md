# The next holder of a lock misses the previous holder's mapped stores
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process stores through a shared mapping of one file, and unlocks another. The next holder, on another mount, reads the former byte through a descriptor
  that was already open. With `pwrite` in place of the store, it reads the new one.
- **Cause:** An [unlock](../write-fence.md#unlocks) waits for the writes that the mount has received. The kernel sends a store only when it writes the page back.
- **Test:** `test_faults_fence_limits.py::test_unlock_follows_the_stores_of_an_existing_mapping`, an expected failure.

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

**Not tried:** Compare only the files that `/proc/PID/maps` shows for the unlocking process. That adds a read of `/proc` to each unlock of a database, and misses the other holders of an `flock`.
