# The first write after a pause with stopped clocks is refused as late

Status: open

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** After a pause of over 10 s that began within 50 ms of a reply, the first write is lost with `EIO` if another mount has written those
  bytes during the pause. Release 0.3.0 stores it.
- **Cause.** The mount sends no probe so soon after a reply, so the write gets the stopped clock's time. Without a round trip it cannot tell this
  write from one before the pause, which must be refused.
- **Proposed fix.** Probe before each write while another mount holds a delegation of the file. Not tried.
- **Test.** `test_faults_fence_limits.py::test_write_after_a_pause_with_stopped_clocks_is_stored`.
