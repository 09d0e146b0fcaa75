# A follower whose log waited for space did not recover after deletions
Status: fixed

- **Found by:** its integration test, once on a loaded machine.
- **Symptom:** Large and then small files filled one follower's disk. After their deletion it stayed `REPLICA_BLOCKED`, with 120 KiB free.
  The other two members served.
- **Cause:** A follower can pass more entries to its log than the disk holds: a whole backlog between two checks of the reserve, or while it
  has no leader or is needed for a majority. Neither way to free the deleted blobs worked then:
  1. The leader sends at most 8 MiB beyond the durable entries. With all of those passed to the log, the follower's commit index showed no
     lag, so it tried no snapshot, whose first pass removes deleted blobs.
  2. The files of the deletions that it had applied waited for a log record of their commitment.
- **Fix:** A paused follower whose log waits for space tries snapshots, and removes its released files without that record. A full follower
  already did the latter for deletions that it had not appended.
- **Tests:** `BlockedLogTest`, one simulated test for each cause;
  `test_full_and_unreadable_disks.py::test_full_follower_receives_deletions_that_follow_many_small_files`.
- **Cost:** None outside that state.
- **Failed attempts:** 17 runs on real servers, with pauses of each server, all recovered, although the log filled the disk in most.
  One shard with an unwritten entry suffices for that. So the failed run is matched to these causes only by its status.
