# The writeback of a mapped page could undo a concurrent `write`
Status: fixed

- **Found by:** `test_writers_of_one_page_keep_their_own_bytes`, in 75 of 90 runs, once [each write waited for a read of
  `/proc`](mount-write-is-divided.md). Before, only a preempted writer or the end of a page had that delay.
- **Cause:** between the kernel's copy and the mount's handling of a `WRITE`, the page was dropped, read again without the data, and
  modified through a mapping. The mount then added the data to the page's base, so the former bytes counted as stores.
- **Fix:** a page that another thread may have read meanwhile keeps its base. The mount already drops it before the reply.
- **Tests:** that one, and `FileSystemTest.PageThatWasReadAgainBeforeTheRequestOfAWriteDoesNotUndoIt`.
- **Cost:** such a writeback can repeat the bytes of the write.
