# The lock of a dead client never expired

Status: fixed

- **Found by** four tester models.
- **Symptom.** A job that tried `flock -n` every 95 s never got the lock. Behind 20 dead shared holders a writer waited forever,
  and 8,192 of them gave `ENOSPC`.
- **Cause.** The home forgot an expired client but kept its lock row, and started a new timeout whenever it was asked about an
  unknown client.
- **Fix.** The timeout of an unknown client starts with the leader's term or the file's arrival. A client whose renewal waits for
  the file counts as alive. A full row drops the locks of all expired clients.
- **Test.** `LockExpiryTest`.
- **Cost.** None.
