# A lock was still held when close had returned

Status: fixed

- **Found by** a tester model.
- **Symptom.** HDF5 got `EAGAIN` when it reopened a file. Closing a read-only descriptor left the process's record locks.
- **Cause.** The kernel sends RELEASE after `close` returns, and the mount got no FLUSH for read-only descriptors.
- **Fix.** Before the home reports a conflict, it asks the holder to finish its closes. Every descriptor gets a FLUSH.
- **Test.** `test_no_lock_outlives_close`; `test_closing_a_descriptor_that_predates_the_lock_releases_it`.
- **Cost.** A round trip to the holder for each refused lock. Not measured.
