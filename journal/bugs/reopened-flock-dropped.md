# The late release of a descriptor removed the next descriptor's lock

Status: fixed

- **Found by** a tester model.
- **Symptom.** In a loop of open, `flock`, read and close, a second mount got `LOCK_EX` too in 20 of 2,233 rounds.
- **Cause.** Readahead delays RELEASE. The kernel derives an `flock`'s owner from the address of its `struct file`, which the next
  open reuses, and an `fcntl` lock's owner is the same for all descriptors of a process. The old handle's unlock overlapped the
  new handle's request, and the home and the client applied them in different orders.
- **Fix.** The owner of an `flock` is the handle's id. An unlock waits for the request that its owner has in flight, and a close
  then checks again that the lock is still its own.
- **Test.** `LockRaceTest.CloseOfAnEarlierHandleKeepsTheLockOfTheNextOne`;
  `test_late_release_keeps_the_flock_of_the_next_descriptor`.
- **Cost.** The next `flock` waits for that RELEASE. Not measured.
