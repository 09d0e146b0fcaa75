# A full follower could not flush its rows after all files were deleted
Status: open

- **Found by:** `test_full_follower_receives_deletions_that_follow_many_small_files`, in one of five runs of the whole suite.
- **Symptom:** The follower with the small disk stayed `REPLICA_BLOCKED` for 120 s, with 1.8 MB free and 2.9 MB needed for a flush. The other members served, and nothing was lost.
- **Cause:** Unknown. Its three replicas held 26 MB of unflushed rows when 2.9 MB were free, so `ReserveGuard` had paused them too late or not at all.
  One shard then loaded a snapshot, and two did not. See [small-files-exhaust-reserve](small-files-exhaust-reserve.md).
- **Not ruled out:** That it is new. The failing run had the retention of deleted blobs until a flush, as did the four that passed, and was the first with
  five voters and the [scheduler](../background-scheduler.md) in the code. This cluster has three voters and no rebalance.
- **Test:** That one, marked as intermittent.
