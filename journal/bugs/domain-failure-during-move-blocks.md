# One failed domain stops shards during a replica move

Status: fixed

**Found by** a tester model.

**Symptom.** Twelve servers are in three racks, and `server remove` retires one of each. One rack fails during the copies, and 7 of 250 files are unreadable.

**Cause.** `MetadataPlanner::count_conflicts` ignores leaving members. `RaftNode::plan_configuration` promotes a new metadata member at once, but keeps the
leaving voters until every holder has all blobs.

**Fix.** A new voter is promoted only together with the removal of a leaving one, of its own domain if that would have too many. Between the two entries,
three of the four other voters [are a quorum](../passive-voters.md#replacing-a-voter).

**Test.** `test_failure_domains.py::test_shards_serve_through_a_failed_domain_during_a_replica_move`, which failed on 0.3.0 in only 1 of 9 runs.
`RaftFiveVoterTest.NewVoterReplacesTheLeavingOneOfItsDomain` and `DomainWithThreeOfSixVotersFailsDuringSwap` are deterministic, and fail without the swap.
