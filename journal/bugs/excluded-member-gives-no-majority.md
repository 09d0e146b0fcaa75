# A connected majority does not serve if one of its members is excluded

Status: open

**Found by** a tester model.

**Effect.** Server C pauses for over 5 s and is excluded. Server B pauses before C has returned. A and C are then connected and have
intact disks, but their shards wait for B or for `hlfs cluster recover`. Nothing is lost.

**Cause.** C regains its vote only by an entry that both A and B store.

**No safe fix.** If A and C continued, B would still take C for excluded. After A's return with an empty disk while C is down, A and B
would then serve without those writes. Waiting for C instead restores [the blocked restart](restart-beside-down-member-blocks.md),
which needs only one fault. See [member-exclusion.md](../member-exclusion.md).

**Test.** `test_consecutive_pauses.py`.

A developer model found the same with a second member whose disk another program had filled to the last byte. Its log stopped after a minute of
writes, and requests still timed out 60 s after the first member's restart (one run). The status reported `REPLICA_BLOCKED`, but also "every shard serves".
