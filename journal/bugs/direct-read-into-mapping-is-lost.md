# A direct read into a shared mapping can be lost
Status: open

- **Found by:** a developer model, as the remainder of [another bug](read-into-mapping-is-lost.md).
- **Symptom:** a read with `O_DIRECT` leaves a mapped buffer unchanged if the mapped file's pages are dropped meanwhile.
- **Cause:** `invalidate_complete_folio2` removes a page although it is pinned.
- **Partial fix:** each further open of the file used to drop its pages. Now the mount drops them itself before it answers the first
  open with `O_RDWR`. Further opens keep them, unless another mount has changed the file or a write has failed.
- **Second partial fix:** an unlock, `SEEK_HOLE` and another mount's open [drop only the pages with stores](../write-delegations.md#collecting-stores). A read
  into a page that has stores already can still be lost, and so can a read from another file system at an unlock.
- **Third partial fix:** another mount's change used to drop all pages. If `/proc/PID/maps` shows a writable mapping of the file for one of the last 16 threads
  that have used `O_DIRECT` on the mount, the mount now fetches the cached ranges again, and drops only the pages whose bases differ. Reads of 1 MiB beside
  writes to another page: 55 were lost in 2 s before, and none in three runs after. It still drops pages whose bases are evicted, and all pages if a step takes 2 s.
- **Remainder:** another mount's change drops the changed pages, and all pages of any other reader. A write past the cache drops them too.
  So does an open that was answered before that first one, if its thread is delayed in the kernel until the read has begun.
- **Failed attempt, for a changed page:** the mount retrieved the page, and replaced the bytes that only the other mount had changed with `FUSE_NOTIFY_STORE`. Until the inode's lock was free and
  the writebacks had arrived, neither value of such a byte counted as a store. No direct read was lost in three runs, instead of over 100 in each. But three other cases failed (one run each, on Linux 7.3):
  - An aligned load of 8 bytes returned a mix of two writes in 503,871 of 18.5 million loads, instead of none. Each run of changed bytes needs its own notification.
  - After both mounts had written the same bytes and called `fsync`, the mapping differed from the file in 15 of 988 rounds, instead of none.
  - Two mounts that wrote one page and called `fsync` stalled each other for 2 s, instead of at most 20 ms, because `fsync` holds the inode's lock.
- **No refusal:** a pin causes no request, and the read may be that of another file system. `fuse_file_mmap` sends none either.
- **Failed attempt, for an unlock:** a thread of the mount opened the file (answered with `FOPEN_KEEP_CACHE` and `FOPEN_NOFLUSH`) and
  called `sync_file_range`, which drops nothing. The unlock test passed, but these cases, which pass without it, failed (one run each):
  - With only `SYNC_FILE_RANGE_WRITE`, another mount missed the store after 10 of 10 unlocks, while an `fsync` of another file wrote
    16,384 scattered pages. `fuse_writepages` skips such a call on a congested connection.
  - With the wait flags that case passed. But they clear the error that the program's `close` would report
    (`file_check_and_advance_wb_err`), and on Linux 6.1 they wait for no reply. Neither effect was reproduced.
  - With either set of flags, the mount's open broke the program's `F_SETLEASE` lease, and `SIGIO` killed the program.
- **Tests:** `test_mount_delayed_readers.py::test_direct_read_into_a_shared_mapping_is_stored`,
  `test_direct_read_into_a_shared_mapping_survives_the_first_opens` and `OpenFileTableTest.OnlyTheFirstReadWriteOpenDropsOlderPages`.
  Also `test_direct_read_into_a_shared_mapping_survives_an_unlock`, `test_direct_read_into_a_shared_mapping_survives_a_foreign_write_to_another_page`,
  and the expected failure `test_direct_read_into_a_shared_mapping_survives_a_foreign_write`.
- **Cost:** a further open waits for the file's buffered writes. The first open with `O_RDWR` waits for a helper thread if the file was
  open before. Neither was measured.

**Cost of the comparison.** Medians in ms of a write and an `fsync` on another mount, in three alternating runs with three servers on tmpfs and four processors, at a load average of 200 on 32.

| The mapping's process | Before | After |
|---|---|---|
| Has 64 MiB of cached pages, and does not use `O_DIRECT` | 2.0, 2.9, 2.4 | 1.9, 3.1, 4.5 |
| Has 1 MiB, and uses it | 4.3, 1.7, 1.6 | 4.4, 9.0, 8.0 |
| Has 64 MiB, and uses it | 1.9, 1.7, 1.7 | 146, 123, 105 |
