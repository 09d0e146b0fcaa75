# A replaced blob disk had 50 blobs before the sweep restored one
Status: open

- **Found by:** `test_hung_failed_unmounted_and_replaced_disk_causes_no_error`, in one of six runs of the whole suite.
- **Symptom:** The test waits until the replacement disk has over 50 blobs, and then requires `replication.missing_blob_restored` to be positive. It was 0.
  The server was running, the status was healthy, and the load had no error.
- **Cause:** Not confirmed. The load's new blobs count towards the 50, so the test may have read the counter before the sweep began. The log ends under a
  second after the disk became available.
- **Next step:** Measure when the sweep starts. If it is only late, replace the assertion with a wait for the counter.
- **Test:** That one, with this assertion marked as intermittent.
