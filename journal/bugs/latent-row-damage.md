# One flipped bit on each follower erased a shard
Status: fixed

A tester model flipped one bit in a table file of each follower, with a healthy status and a clean `fsck --verify-content` after each, and
then emptied the leader's disk. Each follower led, read its bad block, exited, and deleted all of its rows at the restart.

**Cause.** Nothing read a follower's rows. And a server deleted corrupt rows as soon as the placement named a peer, even an empty one. A corrupt
log and diverged rows were deleted at once too.

**Fix.**
- `RowScrubber` and `fsck --verify-content` verify every table file, past the page cache. A replica with damage loads a snapshot once another server leads.
- Rows that cannot be opened stay in place, with their log records, until a peer's answer to a probe names another voter. The records are
  rewritten as the log advances, so they do not pin it.
- Rows and logs are renamed instead of deleted, and removed once the replica has applied an entry of the current leader.

A rename alone was the first design. It leaves the last copy without its log records, so restoring it would lose the latest writes.

**Tests.** `test_damaged_state.py` (`test_fsck_has_damaged_rows_of_a_follower_rebuilt`, `test_last_copies_of_damaged_rows_are_kept`) and `DamagedStateTest`.

**Cost.** A rebuild starts about 0.5 s later. The scrub reads up to 24 MiB/s more, and a store writes
nothing while one of its files is verified. Not measured.

**Limits.** Nothing merges two copies that are damaged in different blocks; both are kept. The scrub does not read the log; it reads RocksDB's `MANIFEST`
since [a later fix](unverified-rocksdb-manifest.md). A group whose logs are damaged at once [waits for the operator](lost-logs-drop-writes-silently.md).
