# A reader of a growing file gets zeros
Status: fixed

- **Found by:** a tester model, and CI through `test_reader_of_a_growing_file_sees_no_zeros`.
- **Symptom:** a `read` that reached the end of a file during an append returned zeros in place of the appended bytes.
- **Cause:** `filemap_read` takes the last page before it reads the size. If the mount dropped that page and raised the size in between, the
  reader copied the page's padding. With `preempt=full` any interrupt can delay it there. Without preemption, by the kernel's source,
  `filemap_read_folio` can wait there for the page's lock, which the invalidation takes. [kernel-file-size.md](../kernel-file-size.md) has the
  more frequent causes that were fixed earlier.
- **Fix:** a read that can reach the padding ends beyond the kernel's size, so it sends `GETATTR` first. `PageReaders` records those
  threads, the openers, and the callers of short `READ`s. Between the drop and each raise, the mount waits until `/proc` shows that each has
  blocked, exited or used processor time. [Threads that it cannot know](unknown-reader-gets-zeros.md) remain.
- **Tests:** `SizeIsRaisedOnlyAfterAReaderOfTheLastPageHasBlocked`, `ReaderThatComputesDelaysOnlyOneExtendingWrite` and
  `test_mount_delayed_readers.py::test_preempted_reader_of_a_growing_file_sees_no_zeros`. The last is sensitive only with `preempt=full`: on
  Linux 6.1 in that mode, with its readers under `SCHED_IDLE`, 2 of 3 cases failed before and none of 4 after. On Linux 7.3 with
  `preempt=none`, one appender and 8 readers on 2 cores got zeros in 10 of 15.1 million reads before, and in none of 10.7 million after.
- **Cost:** each extension reads one file in `/proc` for each recorded thread, and waits for those that lack a processor. A thread that
  computes delays one extension by about 20 ms. In 12 runs of 110 s each, at a load average above 100, that appender made 61,169 to 76,068
  synchronous appends before, and 37,558 to 52,898 after.
- **Rejected:** `direct_io` for every open. Linux 6.1 then refuses shared mappings, and it [loses reads into
  mappings](read-into-mapping-is-lost.md). Storing the new bytes in the page does not help, because `fuse_notify_store` raises the size
  before it copies.
