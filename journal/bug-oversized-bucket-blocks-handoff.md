# A bucket of ordinary names could block its handoff for good

Status: fixed

A tester model found it. Only temporary names were limited, and a bucket above 19,000 long names does not fit a log entry. That
takes a billion names in one directory, or a search for collisions.

**Cause.** A handoff never splits a bucket.

**Fix.** A bucket with 18,432 entries refuses every further name with `ENOSPC`. One that an earlier release has filled beyond the
size of a log entry still blocks its handoff until names are deleted, and the status says so.

**Test.** `SmallBucketScenario.FullBucketRefusesOrdinaryNames`.

**Cost.** A scan of one bucket for each new name, on a shard with more than 18,432 entries of the directory; not measured.
