# A table file of 0 bytes prevented every start
Status: fixed

- **Found by:** a tester model. No release has this bug.
- **Symptom:** The server exited with `While pread offset 0 len 0`, and `fsck --verify-content` marked no damage.
- **Cause:** The check of the properties block read 0 bytes, which RocksDB reports as an I/O error.
- **Fix:** An empty table file is damage, so its replica is rebuilt.
- **Test:** `TableDamageTest.EmptyFileIsCorruption`.
- **Cost:** None.
