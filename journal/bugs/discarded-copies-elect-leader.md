# Copies that a restore has discarded elect a leader

Status: fixed

**Found by** a tester model. Release 0.3.0 has it too.

**Symptom.** After `cluster restore`, the newest copy is the only voter of its shard. It loses its disk before the others have loaded its snapshot. They then elect a leader by their configuration from before the restore.
The status is healthy, and the writes since the restore are lost without the operator's consent (3 of 3 runs). Two disks of three that are emptied one after the other lose writes likewise, if the third one lags.

The same happened if the selected copy had a damaged block of rows, which it quarantines. The restore then succeeded from an older copy, where 0.3.0 failed.

**Cause.** The answer of the source confirmed the replicas without a log. The emptied source then did not count them as empty, and its next answer withdrew the entries that they still required.

**Fix.** A restart counts a rebuilding voter as empty if no voter has reported the position that it must reach. That voter itself becomes unconfirmed again when its source answers as empty.
The group is then in the same state as after a restart of all, and reports `SHARD_LOGS_LOST`.
The restore from a damaged copy fails, and its repetition asks for `--accept-data-loss`.

**Cost.** The shard also waits for the operator if the lost entries were never committed. That takes two damaged disks.

**Tests.** `RaftRecoveryTest.{Two,Four}DiscardedCopiesElectNobodyAfterTheLossOfTheirSource`, `RaftRecoveryTest.SecondEmptyDiskAwaitsTheOperatorOnlyIfAnEntryIsLost`.
