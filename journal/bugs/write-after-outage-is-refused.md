# A write fails after an outage because another mount has changed other bytes

Status: open

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** After the close of a duplicate descriptor and an outage of 12 s, `write` returns `EIO` because of an earlier write 1 MiB away. Release
  0.3.0 stores it.
- **Cause.** `FileState::buffer_write` refuses a write whose delegation took 10 s to acquire if the file has any foreign change that the mount had not
  heard of. The check keeps a killed job's waiting write from overwriting its retry's output.
- **Proposed fix.** Refuse only if that change is later than the call and overlaps it. Not tried.
- **Test.** `test_faults_fence_limits.py::test_write_after_an_outage_succeeds_beside_a_disjoint_writer`.
