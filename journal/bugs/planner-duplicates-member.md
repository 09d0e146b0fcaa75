# The planner places two replicas of a shard on one server

Status: fixed

**Found by** a tester model.

**Effect.** A server left while the only destination had space for some of its replicas. A shard got the members 0, 1, 0, which no
server applies. It kept two copies, and the rebuild or the removal never ended.

**Cause.** `Planner::improve_member` dereferenced an empty `std::optional`. It assumed that the member under review could be selected
again, but later replicas had used that server's margin.

**Fix.** The member stays if there is no candidate. The map leader plans again if a stored placement has a duplicate.

**Test.** `DistinctMembersTest`. Without the change to the planner, `OnlyDestinationHasSpaceForSomeReplicas` crashes.
`StoredDuplicateIsReplaced` passes without it too.

**Cost.** None known.
