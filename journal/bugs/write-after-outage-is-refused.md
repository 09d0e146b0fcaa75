# A write fails after an outage because another mount has changed other bytes

Status: fixed

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** After the close of a duplicate descriptor and an outage of 12 s, `write` returns `EIO` because of an earlier write 1 MiB away. Release
  0.3.0 stores it.
- **Cause.** `FileState::buffer_write` refuses a write whose delegation took 10 s to acquire if the file has any foreign change that the mount had not
  heard of. The check keeps a killed job's waiting write from overwriting its retry's output.
- **Fix.** The home [records each change](../write-fence.md#the-record-of-changes) that follows one of another client, also without a delegation. It fences the
  waiting write like any other, and the mount's own check is deleted.
- **Rejected.** Comparing only `change_time` with the time of the call still refuses the write if a disjoint writer is the first to return after the outage.
- **Tests.** `test_faults_fence_limits.py::test_write_after_an_outage_succeeds_beside_a_disjoint_writer`, `WriteFenceTest.WriteThatWaitsForItsDelegationIsStoredBetweenLaterChanges`.
