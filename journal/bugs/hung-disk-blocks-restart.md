# A killed server cannot start while one of its blob disks hangs
Status: open

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** after SIGKILL, the next start exits with `the directory ... is in use by another server`, for the healthy data directory.
- **Cause:** a thread of the killed process waits for the disk uninterruptibly. It keeps the descriptor table, and with it the `flock` of
  every directory. After SIGTERM the server releases those locks itself.
- **Attempts:** none was built. Ignoring the lock would let a pending write of the old process reach the new one's log. A separate process
  for each disk would confine the wait.
- **Test:** `test_faults_blob_disks.py::test_killed_server_starts_while_a_blob_disk_hangs`, an expected failure.
