# One follower's hung disk stalls the uploads of its shards

Status: open

**Found by** a tester model.

**Symptom.** A follower's data disk hangs while a write of 64 KiB arrives every 250 ms. The writes wait until the arrivals end, 87 s in one run. Other load
shortens that to 5 s, and a hung blob disk costs 10 s. With three voters they take 0.1 s.

**Cause.** `BlobUploader::is_copy_expected` uses `progress_times`, which has one time for each peer. Each new upload refreshes it, so older uploads get no
substitute. `accepts_uploads` ignores `declines_leadership`.

**Proposed fix.** Start a substitute 1 s after the last byte of that transfer was sent, and skip a follower that reports a stalled disk.

**Test.** `test_hung_disks.py::test_upload_beside_a_hung_follower_finishes_while_further_uploads_arrive`.
