# Two replicas stay in one failure domain after the third has space again

Status: fixed

**Found by** a tester model.

**Effect.** A server was removed while the other one of its rack was full. Two shards kept two replicas in one rack after that space was
freed, until the next change of the cluster.

**Cause.** The map leader repeated the planning only for shards that had no destination at all.

**Fix.** It also repeats it while a shard shares a domain, three domains are usable, and no replica moves.

**Test.** `DistinctMembersTest.ThirdDomainIsUsedOnceItHasSpace`. It fails without the fix.

**Cost.** The planner runs at each poll for as long as that domain is full; not measured.
