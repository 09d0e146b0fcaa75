# The lock of a killed client did not expire while its file kept moving

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With a rename about every 10 s, the lock was still held 60 s after the kill, instead of 15 s.
- **Cause:** `HandleTable` counted every holder as alive for 15 s after a file's arrival.
- **Fix:** The move carries the remaining timeout of each holder that has not renewed for 5 s. It runs on from the arrival, so the move's
  own duration does not count. If such a holder renews at the source between the prepare and the decision, the transaction is repeated.
  The other holders get a whole timeout, so a dead client's lock lasts at most 5 s longer, plus the duration of the moves.
- **Tests:** `MovingLockTest`, and `test_dead_lock_holder_beside_moves.py`.
- **Cost:** A move reads the lock rows of its file.
