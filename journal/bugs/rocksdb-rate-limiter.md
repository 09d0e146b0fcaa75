# RocksDB's rate limiter could block a flush or abort
Status: fixed

The limiter of RocksDB 7.8 can lose a wakeup, and fails an assertion if its rate is lowered during a request. `key-value-store.md` describes how that showed.

**Fix.** `CompactionRateLimiter` replaces it. **Test.** `compaction_rate_limiter_test.cc`. **Cost.** Not measured.
