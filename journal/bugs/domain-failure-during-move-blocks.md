# One failed domain stops shards during a replica move

Status: open

**Found by** a tester model.

**Symptom.** Twelve servers are in three racks, and `server remove` retires one of each. One rack fails during the copies, and 7 of 250 files are unreadable.

**Cause.** `MetadataPlanner::count_conflicts` ignores leaving members. `RaftNode::plan_configuration` promotes a new metadata member at once, but keeps the
leaving voters until every holder has all blobs.

**Proposed fix.** Count leaving members in `is_eligible`, or promote a learner only directly before the removal of the voter that it replaces.

**Test.** `test_failure_domains.py::test_shards_serve_through_a_failed_domain_during_a_replica_move`.
