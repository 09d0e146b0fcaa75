# A test's failed blob disk held no blob that had to be restored
Status: fixed

- **Found by:** `test_hung_failed_unmounted_and_replaced_disk_causes_no_error`, in one of six runs of the whole suite.
- **Symptom:** The test cuts the power of a blob disk, replaces it, and requires `replication.missing_blob_restored` to be positive. It was 0.
- **Cause:** In the test. While that disk hung, the server had restored all its blobs on the other disk. It removes those copies after the disk's return, and
  the power failed at that same moment. In three runs, only 1, 7 and 25 of over 300 blobs had no second copy then. With none, nothing is missing.
- **Wrong guess:** That the test read the counter before the sweep. The counter is final before the replacement is mounted, so a wait for it would have timed out.
- **Fix:** The power fails once over 50 blobs are only on that disk. The assertions are unchanged.
