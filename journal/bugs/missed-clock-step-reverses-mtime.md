# A machine that misses the announcement of a clock step gives a later write an earlier `mtime`

Status: open

- **Found by** the developer model of [the announcement of steps](clock-step-reverses-mtime.md), as the cases that it leaves.
- **Symptom.** A client is cut off while the servers' clocks step by 1 s, and buffers a write more than 1 s after the step. That write gets an earlier `mtime`
  than another client's preceding write to another file.
- **Cause.** The client stamps the write with the old time.
- **Fixed for idle clients.** They renew an open file every 2 s, but a shard may know a step for only 1 s before it applies. In the simulator, 4 of 80 steps
  of 30 s were missed. A shard that learns of a step now ends its subscriptions, so its clients renew within 0.5 s (`FileTimeTest.IdleWriterFollowsAStep`).
  That costs up to four early renewals of each open file for each step.
- **Stopping a server.** With skewed clocks, each change of shard 0's leader is a step, so an idle client could miss that too. Two active clients wrote every 30 ms while
  one server was stopped or killed and then restarted, with 10 s between neighbouring clocks. 1 of 64 simulated runs reversed two times, by 6 ms, directly after the step.
  The machines' times were then up to 40 ms apart, probably because of the simulated drift.
- **Attempt that failed.** Servers corrected the times that a step had skipped, which [changed correct ones too](forward-step-restamps-buffered-writes.md).
- **Other cases**, from reading the code: a paused client, a client whose files are on unavailable shards, a server that cannot poll shard 0's leader during the announcement,
  and a step that is not announced. That is one of at most 100 ms or at least an hour, or the first time of a leader that has completed no poll since its start.
- **Fix.** [The cluster's time slews](../cluster-time.md), and the announcements are deleted. A machine that misses a correction is wrong by 0.2 ms after 2 s, 5 ms after 10 s and 180 ms after a minute.
- **Why it is open.** Writes within that error can still be reversed. The time also still steps by an hour or more, and after a stop of all servers.
  A machine that receives no message cannot learn of a correction, so it would have to refuse buffered writes during each outage. That was not built.
- **Tests.** `test_wall_clock_step.py::test_write_in_a_partition_stays_ordered_after_a_step`, whose case of two hours is an expected failure; `FileTimeTest.IsolatedWriterStaysOrderedAfterAStep`.
