# A write that timed out took effect after a later write or unlock

Status: fixed

- **Found by** a model's [independent check](../independent-check.md), and the [simulation](../simulation-bugs.md).
- **Symptom.** A write that had ended with `EIO` overwrote the data of the next lock holder, or a later write of its own client.
- **Cause.** Only the reuse of its request slot, or the loss of all of the client's locks, kept a delayed copy from executing.
- **Fix.** `RequestFence` revokes the abandoned requests of a file before the client's next change, lock or unlock of it.
- **Test.** `SharedFileScenario.TimedOutWriteIsRevokedBeforeItsRangeIsUnlocked`, `AbandonedTruncationDoesNotFollowALaterUnlock`;
  `AbandonedWriteOfAnEarlierLockFailsUnderTheNextLock`.
- **Cost.** One logged request for each abandoned one.
