# A steady listing failed with ESTALE

Status: fixed

A tester model found it. A reader of 80,000 entries got `ESTALE` after 339 s without any fault.

**Cause.** The merge reads one shard at a time, so the snapshots of the later shards expired.

**Fix.** An open listing renews each unfinished snapshot.

**Test.** `ContentionTest.SlowReaderKeepsTheSnapshotsOfAllShards`.

**Cost.** One request per 75 s and shard. An open listing keeps its database snapshots for as long as its client runs.
