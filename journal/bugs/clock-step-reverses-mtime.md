# Directly after a clock step, a later write got an earlier `mtime`

Status: fixed

- **Found by** a tester model, as a case that the [fix for skewed servers](skew-reverses-mtime.md) leaves.
- **Symptom.** After a step of 30 s, another client's later write to a file on another shard was 30 s older.
- **Cause.** Each server polled the wall clock of shard 0's leader about once per second, so some shards had the new time before others.
- **Fix.** That leader continues the previous time for a poll interval and one more second, and announces when and by how much it will step. Servers pass that on to
  clients, and all apply the step at that time. A new leader announces the difference of its own clock in the same way. A leader that only catches up
  with the others after a pause announces nothing.
- **Replaced** by [a slew](../cluster-time.md).
- **Remaining.** Writes less than a round trip apart can be reversed, as with any skew. [Missed and unannounced steps](missed-clock-step-reverses-mtime.md) are an open bug.
- **Test.** `test_wall_clock_step.py::test_unrelated_writes_stay_ordered_after_a_step`; `HybridClockTest`.
- **Cost.** File times follow a step after 2 to 3 s instead of at most 1 s, and later above 200 shards. Replies are 20 bytes longer while a step is pending. Speed was not measured.
- **Attempt that failed.** A build in which each poll moves a server's time forward by at most 0.5 ms had advanced file times
  by 6 s although the clocks had stepped by 30 s. They would lag for 17 hours, during which `make` takes new files for older than local ones.
