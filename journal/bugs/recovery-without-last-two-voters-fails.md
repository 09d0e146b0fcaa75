# `cluster recover` cannot revive shards whose last two voters are dead

Status: open

**Found by** a tester model.

**Symptom.** Five idle servers are stopped over 10 s, and only the first three start again. No shard serves. `cluster recover` fails after 15 s, and asks for
servers at the two addresses.

**Cause.** [Exclusions](slow-shutdown-blocks-shards.md) have left two voters. A recovery can add one learner to them, so an election still needs the vote of
one.

**Proposed fix.** Keep three voters. Making a learner the only voter [is unsafe](../restore-postcondition.md) if both former voters return.

**Test.** `test_shutdown_exclusions.py::test_recovery_without_the_last_two_servers_of_a_slow_shutdown`.
