# The restore of copies from a rolling restart lost older files without the operator's consent

Status: fixed

- **Found by:** a tester model.
- **Symptom:** On four servers, 12 of 100 hard links that predated the backup were gone, while the status was healthy and `fsck --repair-names` succeeded.
  12 of 1,000 new files got the ids of existing files, and returned their content. A repeated move aborted up to three servers.
- **Cause:** `824a1cc` let each shard continue from its own newest copy. The source of a move was then from after the move, and its destination from before.
  The older shards also repeated their log indexes in an ordinary term, whose file ids have no offset. That commit's test had three servers, where one
  copy contains every shard.
- **Fix:** `824a1cc` is undone, which reopens [the lesser bug](rolling-backup-elects-no-leader.md).
  [Snapshots of running or killed servers](staggered-copies-serve-without-consent.md) still serve.
- **Test:** `test_rolling_backup.py`.
- **Cost:** Such copies do not serve by themselves, also on three servers.
- **Rejected, by reasoning:** A raised term would repair the ids, but not the lost moves.
