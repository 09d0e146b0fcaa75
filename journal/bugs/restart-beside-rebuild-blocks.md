# A restart beside a rebuild and a dead server blocks shards

Status: fixed

**Found by** a tester model.

**Symptom.** Of seven servers, one is rebuilding and one has been down for 12 s. After the restart of a third, the status has `SHARD_BLOCKED`, and 65 of 250
files are unavailable. If the first stays down instead of rebuilding, all shards serve.

**Cause.** An empty replica answers heartbeats, so `RaftNode::should_exclude_voter` sees one absent voter and excludes none. The restarted voter gets two
reports with a log, and `RaftRecovery::may_join_unconfirmed` needs three. The leader loses its quorum, so the rebuild cannot finish.

**Fix.** That of [the lagging voter](restart-beside-lagging-voter-stops-changes.md): the impaired voter only has to answer the probe.

**Test.** `test_restart_beside_impaired_voter.py::test_restart_beside_a_rebuild_stops_no_change`.
