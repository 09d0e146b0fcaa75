# A follower with a full disk can exit
Status: open

- **Found by:** CI, once, at a load average above 300.
- **Symptom:** Large and then small files filled one follower's disk. After their deletion that server was down; the other two served.
- **Cause:** Unknown, because its log was not kept. Its free space falls to 80 KiB, so a new log segment may take the space of a
  running flush, and a failed flush ends the process.
- **Test:** `test_full_and_unreadable_disks.py::test_full_follower_receives_deletions_that_follow_many_small_files`, which now reports
  the log.
- **Failed attempts:** 39 runs of a later version did not reproduce it, on one or two cores or with delayed flushes and unlinks.
