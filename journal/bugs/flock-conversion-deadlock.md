# Two conversions of a shared flock waited for each other

Status: fixed

- **Found by** four tester models.
- **Symptom.** Two holders of `LOCK_SH` called `flock(LOCK_EX)`, through a mount or in Python, and neither returned.
- **Cause.** The owner kept its shared lock while it waited. Linux removes it first.
- **Fix.** A conversion that conflicts releases the lock before it waits, in the mount and in the library.
- **Test.** `LockRaceTest.TwoConversionsOfASharedFlockDoNotDeadlock`; `test_two_holders_convert_their_shared_flock`.
- **Cost.** As on Linux, another owner can get the lock in between.
