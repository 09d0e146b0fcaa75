# The handoff of a large, hot bucket aborted servers at every start

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A bucket with 15,000 names of 255 bytes became hot. Its log entry had 8.9 MB, which failed an assertion on each leader.
- **Cause.** The release of a hot bucket writes each name a second time, as the name that its file follows. The size estimate counts it once.
- **Fix.** Only the first 4,096 rows of a log entry get a followed name, at most 0.4 MB. A refusal at the prepare would not help a cluster that has
  already decided such a handoff, and would lower the documented limit of a bucket. Beyond that count, a file with another name on its shard stays
  there, which is a valid placement. The estimate still omits followed names from earlier handoffs; exceeding the slack takes over 2,000 unmoved files
  that also have a long name in the same full bucket.
- **Test.** `LargeHotBucketScenario.FullBucketOfLongNamesFitsOneLogEntry`.
