# The second upgrade after a rollback to 0.2.0 stops every shard

Status: fixed

**Found by** a tester model.

**Symptom.** A cluster of 0.2.0 is upgraded, returns to its copies and to 0.2.0, serves, and is upgraded again. The status is `RESTORE_REQUIRED`, and no shard serves.

**Cause.** 0.2.0 does not update the `.progress` and `.last-map` files, so they still describe the first upgrade's longer log.

**Fix.** An upgrade from format 1 or 2 stores the log's sequence number in an `.upgrade` file of the witness directory. A copy from before that upgrade has at most this number. A directory of
such a format with a higher one has been continued by the former release, and counts as current. It takes a new sequence offset, so the directories of the abandoned upgrade count as restored.

**Rejected.** Ignoring the witness for every directory of format 1 or 2 would let a backup from before the upgrade serve without `cluster restore`. Telling the operator to delete the
files was the earlier remedy, and is still needed if 0.3.0 made the first upgrade.

**Limit.** A backup from a branch that an earlier restore under 0.2.0 abandoned can also have a higher number. It then serves as it would have before the first upgrade.

**Test.** `RestoreTest.SecondUpgradeServesOnlyIfTheFormerReleaseHasRunOnTheCopies`.
