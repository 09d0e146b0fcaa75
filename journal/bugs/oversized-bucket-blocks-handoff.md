# A bucket that release 0.1.0 has overfilled blocks its handoff

Status: open

A tester model found it. Release 0.1.0 limited only temporary names, and a bucket above 19,000 long names does not fit a log entry. That
takes a billion names in one directory, or a search for collisions.

**Cause.** A handoff never splits a bucket.

**Partial fix.** A bucket with 18,432 entries refuses every further name with `ENOSPC`.

**What remains.** One that 0.1.0 has filled beyond the size of a log entry blocks its handoff until names are deleted, and the status
says so. A handoff in several log entries was not built.

**Options that were rejected on paper.** A measurement of the real rows instead of the estimate would pass the test's 19,300 names, but fail at about 23,000. An intent that is applied
in several log entries still needs all entries in one reply of at most 32 MiB, and in one step of the event loop. Only staging, as for a move, removes the limit.

**Test.** `test_upgrade_limits.py::test_oversized_bucket_is_handed_off`, an expected failure with data that 0.1.0 wrote.
`SmallBucketScenario.FullBucketRefusesOrdinaryNames` covers the limit, and `LargeUnlimitedBucketScenario` the deletion.

**Cost.** A scan of one bucket for each new name, on a shard with more than 18,432 entries of the directory; not measured.
