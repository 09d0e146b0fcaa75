# The rebalance limit applied to each shard

Status: fixed

A tester model found it. A server that also led a stopped server's shard sent twice the limit. With several shards per server, the
tester's script passed, but the simulator still showed the bug.

**Cause.** Each shard had a fixed part of the limit.

**Fix.** The shards of a server that are sending divide the limit among them.

**Test.** `ManyShardsMoveTest.LimitHoldsForAServerThatLeadsAdditionalShards`.

**Cost.** None known.
