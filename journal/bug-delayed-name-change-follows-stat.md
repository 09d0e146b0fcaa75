# A killed client's delayed name change can follow a read of a link count or of a directory's times

Status: open

- **Found by** the developer model of [the confirmation of changes](bug-delayed-request-follows-retry.md), as a case that it leaves.
- **Symptom.** A library program or a mount is killed while the network delays its name change. Another client then reads the file's link count through
  another name, or the directory's times. Within the request's lifetime of 2 s the change still executes, so a link count of 2 becomes 1 although no other client runs.
  A lookup of the changed name or a listing of its directory prevents that.
- **Cause.** `list_changed_subjects` omits the link count and the times that follow from a name change, so reading them causes no confirmation.
- **Why it is open.** No fix was tried. Left to try: make both subjects of the `AccessTable`. Each link of a shared reference file would then
  wait for its client's answer, and delay every `stat` of that file, by 2 s if that client pauses.
- **Test.** `test_faults_late_link_count.py`, an expected failure for each of the two attributes.
