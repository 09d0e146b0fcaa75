# Released blob files occupy about half of the free space

Status: open

- **Found by:** a tester model.
- **Symptom:** Overwrites of 48 files of 4 MiB left released files in 39 to 47% of the free space of 1 GiB disks. No write failed.
- **Cause, from reading:** `BlobRemover::compute_queue_limit` gives each replica 1/16 of the server's free space, and a server has 24 replicas by default.
- **Fix:** None.
- **Test:** `test_released_blob_space.py`, an expected failure.
- **Cost:** None.
- **Attempts:** None was built. The replicas of a server would have to share one limit.
