# After a pause with stopped clocks, a client's next write got an early `mtime`

Status: fixed

- **Found by** a tester model.
- **Symptom.** A mount with an open file was paused for 4 s with stopped clocks, while another mount wrote a second file. The first mount's next write
  was 4 s older than that file, so `make` kept an outdated result.
- **Cause.** A client extrapolates the cluster's time from its latest reply with its monotonic clock. The home accepted any earlier `write_time`.
- **Fix.** A write also carries the client's monotonic clock. If `write_time` plus the write's age is more than 100 ms behind the home's wall time, the home
  asks the client for that clock. The resulting age excludes the transfer, so a slow flush keeps its time. If `write_time` is still behind, the write
  gets the home's time minus that age. The home corrects nothing unless its wall time has had no step since `write_time`, because
  [correcting steps changed correct times](bug-forward-step-restamps-buffered-writes.md). The order with an explicit `mtime` is decided as before.
- **Remaining.** [A short pause, and one with a step or a restart of the home](bug-restart-hides-writer-pause.md).
- **Tests.** `test_paused_writer_times.py::test_write_after_a_pause_has_a_later_mtime`; `FileTimeTest.WriteAfterAPause*`. `FileTimeTest.SlowFlushKeepsTheTimeOfTheWriteDespiteAStep`,
  `ExplicitTimeIsOrderedWithAWriteAfterAPause` and `HybridClockTest.StepEndsTheContinuity` show what must not change.
- **Cost.** A write that was buffered before the pause looks like one after it, and is too late by the length of the pause. A corrected time is also too late by
  the transit time of one reply. Each write request is 10 bytes longer. One that takes more than 100 ms to reach its handler waits for one more round trip,
  for at most 0.5 s. Speed was not measured. An older client or server corrects nothing.
- **Rejected, not built.** A correction in the client: after a pause of less than 2 s, its first request executes before any reply arrives.
  A correction from the request's `hybrid_time`: it would add the duration of the transfer. A comparison with the leader's monotonic clock: it ends with the term,
  and a pause of a machine that also runs a server causes an election.
