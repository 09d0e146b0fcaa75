# A restart beside a dead server and a failed disk stops changes

Status: fixed

**Found by** a tester model.

**Symptom.** Of five servers, one is down, and the only blob directory of a second has failed. After the restart of a third, 56 of 100 writes time out; all of
them if the second's data disk hangs instead.

**Cause.** The restarted voter is unconfirmed, so a commit needs four of five voters (`QuorumCounter::has_quorum`), and its confirmation needs a commit. The
second server answers heartbeats, but `AppendGate` waits for a blob directory or the log write hangs, so `should_exclude_voter` never counts two absent voters.

**Fix.** That of [the lagging voter](restart-beside-lagging-voter-stops-changes.md): the impaired voter only has to answer the probe.

**Test.** `test_restart_beside_impaired_voter.py::test_restart_beside_a_failed_blob_disk_stops_no_change`.
