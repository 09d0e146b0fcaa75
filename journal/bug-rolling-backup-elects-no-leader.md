# Copies from a rolling restart elect no leader after their restore

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Each data directory was copied while only its server was stopped. After the restore of all copies, no group had a leader,
  and `hlfs cluster recover` refused, because all servers were up.
- **Cause:** SIGTERM excludes a server before it exits. So each log listed its own server as a learner, and no replica became a candidate.
- **Fix:** With two voters, a committed entry is on both. A restarted learner that has one which both of their logs lack has thus proved that both disks
  are old, and that its own is the newest. It becomes a candidate as after a forced recovery, unless a log is empty or names a fourth voter.
- **Test:** `test_restored_cluster.py::test_restore_of_copies_from_a_rolling_restart_serves_the_newest_copy`;
  `RaftExclusionTest.NewestDiskOfRollingRestartLeadsUnlessAVoterIsEmpty`.
- **Cost:** None known. Copies between which a group has moved to other servers can still elect no leader.
- **Rejected, by reasoning:** If every learner with the longest log became a candidate, an empty voter would no longer need the operator's consent.
