# A restart beside a hung disk and a dead server blocks a shard

Status: open

- **Found by** campaign seed 28953, the only failure of the first 30,000 seeds at `9b045be5`. It has not been tried on real processes.
- **Symptom.** Of five voters, the disk of a shard's preferred leader hangs, a second server loses power, and a third restarts 10 s later. That shard has no leader 20 s afterwards, and the status reports
  `SHARD_BLOCKED` for the dead server. The other shards serve.
- **Cause.** The shard had not excluded the dead server, so the restarted voter [waits for it](restart-before-exclusion-blocks.md). Why the exclusion took over 10 s is unknown.
- **Attempts.** None.
- **Test.** `simulation_campaign_known_issue`, which counts as skipped while that seed fails.
