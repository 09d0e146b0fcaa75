# After a partition of 15 s, overwrites between another mount's many changes are refused

Status: fixed

- **Found by** a tester model, as a cost of [the write fence](../write-fence.md).
- **Symptom.** Two mounts overwrite the even and the odd records of an existing file, and one is cut off for 20 s. If the other has changed over 64 separate ranges,
  6 or 7 of the first one's 10 buffered records are lost. Its `fsync` fails with `EIO`, and its log names the file. Before the fence, all were stored.
- **Cause.** The inode has 64 ranges. A merged range cannot tell its changed bytes from the allocated ones between them.
- **Rejected.** Storing such writes replaces synced bytes without any error, which a tester model showed too.
- **Fix.** The ranges that leave the inode go to [a log of exact segments](../write-fence.md#the-record-of-changes), and only those that leave the log are merged.
- **Limit.** Over 65,536 later changes, and a mapped write with over 16 runs.
- **Tests.** `test_faults_fenced_writes.py::test_late_overwrites_between_many_changed_records_are_stored`, `WriteFenceTest.ManyChangesFenceExactlyTheirBytesAfterAnExpiry`.
