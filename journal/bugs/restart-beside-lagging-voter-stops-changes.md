# A restart stops changes while another voter catches up

Status: open

**Found by** a tester model.

**Symptom.** Of seven servers, one is catching up after a reboot and one has been down for 12 s. After the restart of a third, 26 to 37 of 250 `mkdir` calls
time out. Reads succeed.

**Cause.** The restarted voter is unconfirmed, so a commit needs four of five voters (`QuorumCounter::has_quorum`), and its confirmation needs a commit.
`should_exclude_voter` ignores lag, so it never counts two absent voters, and the dead one stays.

**Proposed fix.** Count a voter whose durable index has not reached `catch_up_index` for `exclusion_delay` as down, whatever the reason, and exclude both. Do
not report a shard that cannot commit as serving.

**Test.** `test_restart_beside_impaired_voter.py::test_restart_beside_a_lagging_voter_stops_no_change`.
