# A restart stops changes while another voter catches up

Status: fixed

**Found by** a tester model.

**Symptom.** Of seven servers, one is catching up after a reboot and one has been down for 12 s. After the restart of a third, 26 to 37 of 250 `mkdir` calls
time out. Reads succeed.

**Cause.** The restarted voter is unconfirmed, so a commit needs four of five voters (`QuorumCounter::has_quorum`), and its confirmation needs a commit.
`should_exclude_voter` ignores lag, so it never counts two absent voters, and the dead one stays.

**Fix.** The dead voter is [excluded](../passive-voters.md) by itself. The lagging one answers the probe, which confirms the restarted voter without a commit. A leader
whose entries have not committed for 4.5 s reports `REPLICA_BLOCKED`, and the status no longer says that every shard serves.

**Test.** `test_restart_beside_impaired_voter.py::test_restart_beside_a_lagging_voter_stops_no_change`.
