# A truncation got a false EIO beside another owner's unlock

Status: fixed

- **Found by** a model's [independent check](../independent-check.md).
- **Symptom.** A truncation failed as if its client's lock had expired.
- **Cause.** It required the lock that the client held when it was sent, and the unlock waited only for writes.
- **Fix.** An unlock waits for all earlier changes of the file.
- **Test.** `SharedFileScenario.UnlockOfAnotherOwnerDoesNotFailATruncation`.
- **Cost.** None.
