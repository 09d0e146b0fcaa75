# SQLite could not read a database with a journal file in a snapshot

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** `F_GETLK` of a write lock gave `EROFS`.
- **Cause.** A snapshot refused the test of an exclusive lock like the lock itself.
- **Fix.** A test finds no conflict.
- **Test.** `test_mount_snapshots.py`, in the test of the refused changes.
