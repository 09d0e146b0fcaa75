# A follower with a full disk could exit
Status: fixed

- **Found by:** CI, once, at a load average above 300.
- **Symptom:** Large and then small files filled one follower's disk. After their deletion that server was down; the other two served.
- **Causes:** Its log was not kept, so which of these three it was is unknown. A failed flush ends the process, and:
  1. New log segments took the space of a flush that had passed its check. A test reproduced that exit.
  2. A compaction that did not fit [held all free space](small-files-exhaust-reserve.md) nearly all the time.
  3. Unlike a table file, the manifest failed at once without a free block.
- **Fix:** A large allocation is undone if the running flushes no longer fit. Failed compactions back off. The manifest is allocated
  16 KiB ahead. A flush whose space another program takes for 30 s still ends the process.
- **Test:** `FullDatabaseDiskTest`, one test for each cause, and
  `test_full_and_unreadable_disks.py::test_full_follower_receives_deletions_that_follow_many_small_files`.
- **Cost:** 16 KiB per replica, and one `statvfs` per large write during a flush; not measured.
- **Failed attempts:** 39 runs of the original test did not reproduce it, on one or two cores or with delayed flushes and unlinks.
