# The replacement of a hung blob disk is not used

Status: open

**Found by** a tester model.

**Symptom.** A blob disk hangs, and the operator unmounts it with `--lazy` and mounts an empty one, as the status advises. After 50 s, `DISK_FAILED` still has
the old reason. That concerns devices without a timeout, such as multipath or iSCSI.

**Cause.** `DiskSet::monitor_disk` waits for the end of all jobs before it reopens the directory, and the only thread of the probe queue is blocked.

**Proposed fix.** If the path has another device than the abandoned root, open it with a new `Disk`. The old jobs must not resolve the root again.

**Test.** `test_hung_disks.py::test_replacement_of_a_hung_blob_disk_is_used`.
