# A lock request succeeded after its grant had expired

Status: fixed

- **Found by** a tester model.
- **Symptom.** A mount was cut off between its `flock` request and the reply. After the partition the call returned 0, while
  another mount held the lock.
- **Cause.** The client accepted a grant of any age, from a retransmission or from the client record.
- **Fix.** If a grant takes more than two renewal intervals, the client confirms it with a renewal, and requests the lock again if
  it is gone.
- **Test.** `LockRaceTest.GrantThatExpiredBeforeItsReplyIsNotReported`.
- **Cost.** One more round trip after a grant that took over 4 s.
