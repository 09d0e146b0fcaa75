# A storage test raced with the compaction that it provokes
Status: fixed

- **Found by:** a repeated test run on a loaded machine.
- **Symptom:** `RocksDbStoreTest.KeepsRowsWhenCompactionFindsNoSpace` got `NoSpace` for a flush of its setup.
- **Cause:** An error of the test. It assumed that the eighth file starts the compaction. Since compactions are limited in size, the
  fifth does, and the compaction's output competed with the next three flushes.
- **Fix:** The test writes five files on a disk with the same ratio of free space, so no flush runs beside the compaction.
- **Cost:** None.
