# `cluster recover` refuses two emptied servers beside a passive voter

Status: fixed

**Found by** a tester model.

**Symptom.** A [passive voter has the longest log](passive-voter-with-longest-log-blocks.md), and the two other servers that had it start with empty disks. The status reports `SHARD_NO_LEADER`
with all servers up, and `hlfs cluster recover` refuses both as "up, not lost".

**Cause.** The command accepted a running server that has the log of any group only if it belonged to an empty majority. Two of five are none, and they had caught up in the other groups.

**Fix.** If a group has no leader, two active voters have no log, and only passive voters have the longest one, the status reports `SHARD_LOGS_LOST` with those two, and the command accepts them.
They count as lost only in the groups whose log they lack. The rules of the replicas are unchanged.

**Cost.** None was measured. Two damaged disks exceed the [assumptions](../../docs/guarantees.md#assumptions), so the shard still needs the command.

**Test.** `test_passive_longest_log.py::test_two_empty_disks_beside_a_passive_voter_can_be_recovered`.
