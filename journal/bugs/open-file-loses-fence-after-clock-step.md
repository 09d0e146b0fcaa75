# A file that was open during a step of the clocks back lost its fence
Status: fixed in part

- **Found by** a tester model.
- **Symptom.** The servers' clocks step back by 2 h while a job has a file open. The job is later paused, and then overwrites its retry's synced output without an error.
- **Cause.** The time of the latest contact never decreased, so no write became [late](../write-fence.md) for 2 h. A write that was buffered before the step also seemed to follow every change after it.
- **Fix.** A client replaces a contact that is in the future. The home considers all changes that the writer did not know. A time of over 30 minutes in the future is from before a step,
  and a write from before a step is late. The home drops no bytes of a write whose time is that far from its own, but refuses it. A client repeats no refused write whose time is in the future.
- **Wrong guess.** The first version made each write late until the file's next renewal. A second tester model then lost 1 to 3 of 40 synced writes without any pause: another mount's earlier change had a time from before the step.
- **Smaller steps** need a restart of all servers. An unknown change whose time precedes the writer's last contact by over 10 s must have followed one, and now fences a write that it may have overtaken.
  That rule alone failed on real processes: the home's clock jumps to the file's change time, and the retry's change then seems recent. So every unknown change counts while that clock leads the wall time by over 5 s.
  A change also records that lead, since the job may resume after it has ended: the simulator lost the retry's output that way.
- **Remains.** A change without a lead, whose time falls in the 12 s before the write, can still be overwritten: the step must about equal the time between the two. Its times are those of a change that did precede the write.
  Counting every unknown change as later would cover that, but would fail the overlapping writers of a file after each outage of 10 s.
- **Cost.** For about 2 s after a step of an hour or more, a write can get `EIO` if another client has just written the same bytes.
  While the home's clock leads, which by the code lasts 8 times a smaller step, so can a write that an outage delays by 10 s: a third tester model got it for 8 of 8 library files.
  A restart of all servers with later clocks looks to a client like a pause of its own clocks: in campaign seed 7088 the time stepped by 15 minutes, and a write that another one had overtaken got `EIO` after 0.7 s, without an effect.
  The campaign accepts that error only for a write that spans such a restart.
- **Tests.** `WriteFenceTest.RetryKeepsItsOutputInAFileThatWasOpenDuringAStepBack`, `WriteDuringAStepBackReplacesAnEarlierChangeOrFails` and `EarlierRestartFenceTest`. `test_fence_after_clock_step.py` has the remainder and the cost, as expected failures.
