# Copies from a rolling restart elect no leader after their restore

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Each data directory was copied while only its server was stopped. After the restore of all copies, no group had a leader,
  and `hlfs cluster recover` refused, because all servers were up. With the oldest of three copies replaced by an empty directory,
  `hlfs cluster recover` of that server restores the service, but the status only says to start the members that are down.
- **Cause:** SIGTERM excludes a server before it exits. So each log listed its own server as a learner, and no replica became a candidate.
- **Fix:** [`hlfs cluster restore`](../history-id.md). The status names it, and it makes the servers with the newest copy the voters.
- **Test:** `test_restored_cluster.py::test_restore_of_copies_from_a_rolling_restart_serves_the_newest_copy`.
- **Failed attempts:** In `824a1cc`, a restarted learner with a committed entry that both voters lacked became a candidate. That
  [lost files silently](rolling-backup-loses-files.md) on more than three servers, and was undone.
- **Rejected, by reasoning:** If every learner with the longest log became a candidate, an empty voter would no longer need the operator's consent.
