# A killed server cannot start while one of its blob disks hangs
Status: fixed

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** after SIGKILL, the next start exits with `the directory ... is in use by another server`, for the healthy data directory.
- **Cause:** a thread of the killed process waits for the disk uninterruptibly. It keeps the descriptor table, and with it the `flock` of
  every directory. After SIGTERM the server releases those locks itself.
- **Fix:** the threads of each blob disk have their own descriptor table, so a hung one keeps only that disk's lock. The kernel then no longer waits for an
  asynchronous log write before it releases the data directory, so each log segment is locked too: the write holds its file, and with it that lock.
- **Rejected:** ignoring the lock would let a pending write of the old process reach the new one's log, and would not free the port. A process for each disk would copy every blob once more.
- **Cost:** one idle thread for each blob disk, and a handoff to it for each start of a worker thread. Not measured.
- **Test:** `test_faults_blob_disks.py::test_killed_server_starts_while_a_blob_disk_hangs`.
