# fsck reports false violations after a change of the cluster map

Status: fixed

**Found by** two tester models.

**Effect.** A join, a replacement or a weight change happened while fsck waited for a quiet cluster. It then reported hundreds of
violations on intact data.

**Cause.** All attempts used the map from the start of the command, which lacked the new shards, members and tables.

**Fix.** Each attempt uses the newest map of the servers that answered. If shards or tables have changed once its snapshots are pinned,
the cluster counts as not quiet.

**Test.** `test_fsck_map_changes.py`.

**Cost.** One status request to each server for an attempt, and another one before a retry; not measured.
