# The rebuild after a restore could leave an outdated pointer entry

Status: fixed

- **Found by:** `RestoreSpansSeveralLayoutChanges`, in 1 of 200 seeds. fsck reported a `pointer` violation. Clients follow the forward row, so they saw no error.
- **Cause:** the rebuild skipped an outdated entry while its file had a queued repair. That repair had begun while the entry's directory had two inodes.
  The log suggests that it updated the entry in a surplus range, which the rebuild then erased.
- **Fix:** the rebuild updates such entries itself if the file's shard awaits it. On a serving shard it still relies on the repair, since a rebalance always has some.
- **Again, on a serving shard:** seed 17 of `RandomLossTest`, after unrelated changes of the timing. A trace showed the repair at a surplus range of a duplicate directory,
  and then blocked on another name until the rebuild. It was still queued at the last scan. So once a rebuild has changed anything, its later scans update such entries
  on every shard. Those updates do not count as changes, so that the rebuild also ends during a rebalance.
- **Tests:** `RunningRepairTest`.
