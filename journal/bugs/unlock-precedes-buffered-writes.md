# SIGTERM of a mount, and the close of an inherited lock, released the lock before its writes

Status: fixed

- **Found by** a tester model.
- **Symptom.** A job held an `flock` on one file and had buffered writes in another. Its mount got SIGTERM, or it closed a descriptor that `flock FD` had locked.
  The next holder wrote and synced a record, and the first job's write then replaced it, in 8 of 8 rounds.
- **Cause.** The request handlers ordered an unlock after the writes of one process. The end of a mount runs no handler, and a `RELEASE` names no process.
- **Fix.** The client sends such an unlock [after all of its buffered writes](../write-fence.md#unlocks).
  That includes an append which the mount holds for a possible further part.
- **Test.** `test_mount_container_writes.py::test_appends_under_a_lock_file_keep_the_order_of_their_locks`;
  `test_faults_fenced_writes.py::test_release_of_a_lock_follows_all_writes_of_its_mount`; `WriteFenceTest.DestroyedHandleUnlocksAfterTheWritesOfOtherFiles`.
- **Cost.** The release of an `flock` also waits for the writes of unrelated processes on its mount, and for their shards: 11 to 41 ms instead of 2 to 3 ms beside a writer of 50 MB/s.
