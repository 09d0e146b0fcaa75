# A change time in the future disabled the fence of library writes
Status: fixed

- **Found by** a tester model that reviewed the [order after known changes](library-write-vanishes-with-distant-clocks.md), and reproduced it on real processes.
- **Symptom.** A file was changed while the servers' clocks were 2 h ahead. After their correction, a paused library job overwrote its retry's synced output without an error.
- **Cause.** A change time never decreases, and a library client's `buffer_time` exceeds it. So no change of another client seemed to follow the write.
- **Fix.** If `buffer_time` is ahead of the home's clock, the home uses the write's own time if that is earlier. A client cannot tell such a file from a home whose clock is ahead.
- **Test.** `WriteFenceTest.RetryKeepsItsOutputInAFileWhoseChangeTimeIsInTheFuture`.
