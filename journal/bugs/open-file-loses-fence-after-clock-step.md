# A file that was open during a step of the clocks back lost its fence
Status: fixed

- **Found by** a tester model.
- **Symptom.** The servers' clocks step back by 2 h while a job has a file open. The job is later paused, and then overwrites its retry's synced output without an error.
- **Cause.** The time of the latest contact never decreased, so no write became [late](../write-fence.md) for 2 h. A write that was buffered before the step also seemed to follow every change after it.
- **Fix.** A client treats a contact that is in the future as a lapse. The home treats a write from over 30 minutes in the future as late, and as preceding each change that its client did not know.
  A client repeats no refused write whose time is in the future.
- **Test.** `WriteFenceTest.RetryKeepsItsOutputInAFileThatWasOpenDuringAStepBack`.
