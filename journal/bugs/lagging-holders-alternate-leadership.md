# The leadership could alternate between a lagging blob holder and a metadata member

Status: fixed

A tester model found it in the code, within half an hour of the change that caused it. It was in no release.

**Cause.** A server that lags in a precopy avoids the leadership. If every blob holder of a shard did, a metadata member was the best successor. That member
prefers any blob holder that is not slow, and so could return the leadership at once.

**Fix.** A server that only avoids the leadership transfers it to no metadata member, and a metadata member never ranks above such a blob holder.

**Test.** `RaftMembershipTest.AvoidedLeadershipMovesOnlyToABlobHolderThatAcceptsIt`.
