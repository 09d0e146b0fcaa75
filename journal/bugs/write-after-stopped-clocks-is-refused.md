# The first write after a pause with stopped clocks is refused as late

Status: fixed

- **Found by** a tester model, after the [write fence](../write-fence.md).
- **Symptom.** After a pause of over 10 s that began within 50 ms of a reply, the first write is lost with `EIO` if another mount has written those
  bytes during the pause. Release 0.3.0 stores it.
- **Cause.** The mount sends no probe so soon after a reply, so the write gets the stopped clock's time. Without a round trip it cannot tell this
  write from one before the pause, which must be refused.
- **Fix.** A write at an offset waits for a probe of its own if the file has no buffered writes, and another mount has a delegation or has just recalled this one.
  Any other client must first recall the paused mount, which closes its connection, and that causes a probe too. The write gets the time of its call
  on the corrected clock. A write behind a late one needs no probe, because it gets the time of that one.
- **Rejected.** A probe before each write of a shared file would add a round trip to each of them. Taking every write that no reply has followed for a later one
  would store the last writes before the pause over the retry's output.
- **Wrong guess.** The first version took the time after the probe. In a partition that is 250 ms after the call, and a change within that time did not fence the write.
- **Cost.** A round trip in the first write after each flush of a shared file.
- **Tests.** `test_faults_fence_limits.py::test_write_after_a_pause_with_stopped_clocks_is_stored`, `WriteFenceTest.WriteAfterAPauseWithStoppedClocksReplacesAChangeDuringThePause`.
