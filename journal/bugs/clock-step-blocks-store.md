# A backward clock step blocked a shard's writes
Status: fixed

A tester model stepped a server's wall clock back during a flush. RocksDB's rate limiter waited for a wall-clock deadline, and the leader kept its shard.

**Fix.** `CompactionRateLimiter`, which had already replaced that limiter, uses the monotonic clock. A leader whose rows are not written now also
transfers its shard (`bug-stalled-leader-disk.md`). The tester's scenario, with four steps of 10 minutes, no longer stalls. A step can still delay the
deletion of obsolete table files.

**Test.** `FailingDiskTest.LeaderWhoseRowsAreNotWrittenTransfersTheLeadership`; no test steps the clock. **Cost.** None.
