# The alert rules miss damaged rows, a second damaged log and a full data directory

Status: fixed

A tester model found all three.

| Missing alert | Cause | Fix |
|---|---|---|
| `HlfsCorruptionDetected`, for rows that a snapshot replaces | No event was counted | `replication.corrupt_rows_detected`, whether the scrub, fsck or a compaction finds the damage |
| `HlfsCorruptionDetected`, for a second damaged log | The event is counted at the start, so every scrape of both processes reads 1 | The rule also matches a nonzero count if `hlfs_server_incarnation`, a new metric, has changed |
| `HlfsDiskNearlyFull`, for the data directory of a server with blob directories | The rule used only the sum of the blob disks | It also tests the data directory |

**Tests.** `test_damage_reports.py` checks the inputs of the rules. The rules themselves were evaluated once, with `promtool test rules` 2.42.

**Cost.** None known. Operators who copied the rules must copy them again.
