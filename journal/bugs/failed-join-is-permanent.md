# The servers of a failed join cannot be removed

Status: fixed

**Found by** a tester model.

**Effect.** Two new servers never came up. Their removal never ended, and `rebalance wait`, `status --wait` and `fsck` failed from
then on.

**Cause.** The members of a shard are fixed until its creation, which needs a majority of them.

**Fix.** A shard whose majority fails before its creation is abandoned. If its server stays, that gets a new shard id on other
members.

**Test.** `test_membership_commands.py::test_servers_of_a_failed_join_can_be_removed`.

**Cost.** An abandoned shard keeps its id and its record.
