# A full server could not flush its rows after all files were deleted
Status: fixed

- **Found by:** `test_full_follower_receives_deletions_that_follow_many_small_files`, in one of five runs of the whole suite.
- **Symptom:** The follower with the small disk stayed `REPLICA_BLOCKED` for 120 s, with 1.8 MB free and 2.9 MB needed for a flush. Nothing was lost.
- **Cause:** A deleted blob's file [waited for the flush](../retention-until-flush.md) of its deletion, and the flush for that file's space. A follower that lags
  escapes by a snapshot, which removes deleted blobs; in the log, one shard's snapshot freed the space with which the two others caught up.
  A single server whose disk another program had filled never recovered, while 0.2.0 did.
- **Fix:** After a flush has failed for lack of space, a file waits only until the log records the commitment of its deletion.
- **Cost:** If all replicas of a shard are in that state and then lose their logs, its flushed rows can reference removed blobs, as in 0.2.0.
- **Test:** `test_deletions_return_their_space_to_a_server_that_cannot_flush`, which timed out before. The follower's case was not reproduced.
- **Small files:** Three servers, of which one has a disk of 600 MiB, get 750 MiB in files of 16 KiB, which are then deleted. The small follower was still blocked after 90 s
  in 2 of 3 runs with the fix and 1 of 3 without it, on a busy machine (`free_bytes=802816, a flush needs 1050669`). Those files are rows, so no blob can be removed.
  `020d796` was not compared. A follower that cannot flush now also tries snapshots, and [deletes its rows](small-files-exhaust-reserve.md) for a much smaller one.
