# A restart blocks a shard if another member is down and not yet excluded

Status: open

**Found by** a model that compared the documented limits with the promises of 0.1.0.

**Effect.** A server restarts within 7 s of the failure of another member, or one server stays down after a crash of all. Their shards wait for that
server or for `hlfs cluster recover`, although a majority is connected. Nothing is lost.

**Cause.** A restarted server cannot tell that its disk is old, so it [waits for every voter](../raft-recovery.md).

**No safe fix.** A and C commit a write that B lacks. C fails, and A returns with an older disk. A and B are then in the same state as if that write
had never happened, so a rule that lets them serve loses it.

**Test.** `test_restart_before_exclusion.py`.
