# A restart beside a full and a dead voter stops all changes

Status: fixed

**Found by** a tester model.

**Symptom.** Of five servers, one is down, and another program has filled the data disk of a second. After the restart of a third, every `mkdir` fails with
`EIO`, also 330 s later. Reads succeed.

**Cause.** The restarted voter is unconfirmed, so a commit needs four of five voters (`QuorumCounter::has_quorum`), and its confirmation needs a commit. The
full voter answers heartbeats, so `should_exclude_voter` never counts two absent voters.

**Fix.** That of [the lagging voter](restart-beside-lagging-voter-stops-changes.md): the impaired voter only has to answer the probe.

**Test.** `test_restart_beside_impaired_voter.py::test_restart_beside_a_full_voter_stops_no_change`.
