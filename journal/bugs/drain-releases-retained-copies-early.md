# A recovery loses old files that a removal has moved beside a down member

Status: fixed

Found by a tester model. With three voters, one member of a shard was down, and `server remove` moved files there. The other two members then lost their disks. `cluster recover` lost 24 of 300 old files.

**Cause.** A shard that was being drained released its retained copies without waiting for a lagging member of their new home.

**Fix.** With three voters it waits like any other shard, and still has the new home flush early. With five voters nothing changes: substitutes give the file three copies.

**Remainder.** The [other limits](../retention-until-flush.md#limits) stay: the wait ends after 10 minutes, or when the source is short of space. The command then [lists the files](recover-omits-lost-files.md).

**Test.** `LossyRecoveryTest.FilesThatARemovalHasMovedSurvive`.

**Cost.** While a member lags, the drained shard asks for each retained copy five times a second, and the move of its replicas copies the retained blobs. Not measured.
