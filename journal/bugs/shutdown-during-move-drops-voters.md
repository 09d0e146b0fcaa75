# A shutdown during a replica move drops voters

Status: fixed

**Found by** two tester models.

**Symptom.** While `server remove` copies replicas, seven servers get SIGTERM within 3.4 s, and six start again. The status has `SHARD_BLOCKED`, and 19 to 23 of
200 files are unreadable.

**Cause.** `RaftNode::should_exclude_voter` waits for `exclusion_delay` only with exactly five voters, and not for a leaving one. That one is excluded at its
SIGTERM, and then each further member, until two remain.

**Fix.** A group with five voters [keeps five](../passive-voters.md). A leaving voter that is down stays until its successor votes.

**Test.** `test_shutdown_exclusions.py::test_six_of_seven_servers_serve_after_a_shutdown_during_a_replica_move`.
