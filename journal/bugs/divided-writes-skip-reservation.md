# Blocked writers exceeded the mount's memory limit beside a buffer that was not full
Status: fixed

- **Found by:** `test_blocked_writers_keep_the_memory_of_a_mount_bounded`, once, at a load average of 200: 1,005 MiB against a limit of 800.
- **Cause:** a write that [waits for its reservation](divided-writes-exceed-buffer-limit.md) continued without one after 2 s, unless the client's buffer was full.
  Such writes counted toward no limit, so all 144 continued together if the first 64 had not filled the buffer by then. A slow machine does that.
  So does an outage of over 15 s: without a delegation, each holder keeps its reservation until the commit.
- **Reproduction:** with the server paused for 16 s before the writes, the mount used 1,503 MiB. Stopping the mount itself for 1 or 2.1 s did not show it (527 and 529 MiB).
- **Fix:** such a write borrows twice its length from the free space of the client's buffer. Beyond that, one write continues every 2 s, and only while no holder is being stored:
  all holders then wait for the kernel, perhaps for a page that this write has locked.
- **Test:** `CollectedWriteTest`.
- **Cost:** while 48 writes of 4 MiB wait for one unreachable shard outside the buffer, the divided writes of other files wait too.
