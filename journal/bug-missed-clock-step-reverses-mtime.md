# A machine that misses the announcement of a clock step gives a later write an earlier `mtime`

Status: open

- **Found by** the developer model of [the announcement of steps](bug-clock-step-reverses-mtime.md), as the cases that it leaves.
- **Symptom.** A client is cut off while the servers' clocks step by 1 s, and buffers a write more than 1 s after the step. That write gets an earlier `mtime`
  than another client's preceding write to another file.
- **Cause.** The client stamps the write with the old time. An idle client can miss the announcement too.
- **Attempt that failed.** Servers corrected the times that a step had skipped, which [changed correct ones too](bug-forward-step-restamps-buffered-writes.md).
- **Other cases**, from reading the code: a server that cannot poll shard 0's leader during the announcement, and a step that is not announced. That is one of at most 100 ms
  or at least an hour, or the first time of a leader that has completed no poll since its start.
- **Why it is open.** A machine that receives no message cannot learn of a step, so it would have to refuse writes during each outage of shard 0.
  That was not built. Left to try for clients: a write carries the sum of the steps that its clock has applied.
- **Test.** `test_wall_clock_step.py::test_write_in_a_partition_stays_ordered_after_a_step`, an expected failure.
