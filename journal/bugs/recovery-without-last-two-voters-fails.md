# `cluster recover` cannot revive shards whose last two voters are dead

Status: fixed

**Found by** a tester model.

**Symptom.** Five idle servers are stopped over 10 s, and only the first three start again. No shard serves. `cluster recover` fails after 15 s, and asks for
servers at the two addresses.

**Cause.** [Exclusions](slow-shutdown-blocks-shards.md) have left two voters. A recovery can add one learner to them, so an election still needs the vote of
one.

**Fix.** A group [keeps its five voters](../passive-voters.md), so the three remaining ones are a majority. The recovery lets the passive ones among them vote and lead.
Making a learner the only voter [would be unsafe](../restore-postcondition.md) if both former voters returned.

**Test.** `test_shutdown_exclusions.py::test_recovery_without_the_last_two_servers_of_a_slow_shutdown`.
