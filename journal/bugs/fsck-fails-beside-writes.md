# fsck gives up under load

Status: open

**Found by** a tester model.

**Symptom.** At 3,000 operations per second, fsck ends without a result.

**Cause.** It needs an instant at which no shard has a transaction in progress, because the snapshots of changing shards need not agree.

**Proposed fix.** Check a consistent cut of all shards, as a snapshot of the file system takes one.

**Test.** `test_commands_beside_writes.py::test_fsck_finishes_beside_writes`.
