# One unreadable blob directory stopped all repairs of its replica
Status: fixed

- **Found by:** a model that read the code. An injected `EIO` reproduced it.
- **Symptom:** The replica fetched none of its missing blobs, and the status said for good that the server was checking its disks.
- **Cause:** A round of the sweep ended at the first listing error, which only the log showed.
- **Fix:** The round continues with the other directories. The status shows `REPLICA_BLOCKED` with the path. The server stays unhealthy
  until that directory is readable or moved away, because it cannot tell which blobs it lacks.
- **Test:** `test_first_sweep.py::test_unreadable_blob_directory_is_reported_and_delays_no_other_repair`.
- **Cost:** None.
