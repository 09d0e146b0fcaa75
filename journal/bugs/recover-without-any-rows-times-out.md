# `cluster recover` times out if no member of a shard has rows

Status: fixed

Found by a developer model. In a simulation, all members of a shard were empty. The command timed out after 60 s, and recommended starting the
members that were down, although none was.

**Cause.** Empty replicas never form a group, and the command did not check for that case.

**Fix.** It fails after 15 s, and names `hlfs cluster restore --accept-data-loss`, which creates the shard empty.

**Test.** `ForcedRecoveryTest.ShardWithoutAnyLogFailsEarlyWithRemedy`.

**Cost.** None.
