# A single server deleted intact data because one file was missing
Status: fixed

A tester model removed `log/identity`, `rows/current` or RocksDB's `CURRENT` from a stopped single server. It deleted the log and lost acknowledged files
under a healthy status, or it deleted every table file.

**Cause.** A missing file was taken for a new disk. The review found the same for the directories `log`, `replicas/SHARD` and `rows`, and for the newest
log segment, without which a log only looks shorter.

**Fix.** Each of these is now corruption, so a server without peers changes nothing. `current` is written before the first generation, RocksDB
creates no database at an open, `log/manifest` lists the segments, and the log and the rows each prove that the other must exist.

**Test.** `test_single_server_continues_once_a_missing_file_is_restored`, for seven paths.

**Cost.** One more state file write for each new replica and for each segment that is created or deleted; not measured. To continue without a
lost log, an operator must now create `log/reset`.
