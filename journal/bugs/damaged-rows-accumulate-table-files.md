# Damaged rows without a peer gained one table file with each flush
Status: fixed

- **Found by:** a model that read the code. A test of the database reproduced it.
- **Symptom:** A single server with known damage used one more descriptor per flush, which is at least one per minute of writes.
- **Cause:** The file `DAMAGED` disables compactions, which would fail at the damaged block.
- **Fix:** A flush then merges the newest files of level 0, once eight of them have at most 16 MiB together. Their number now follows
  the written bytes, not the time. Deleted rows in older files keep their space until the damaged file is restored.
- **Test:** `TableDamageTest.NewFilesAreMergedBesideADamagedOne`.
- **Cost:** Such a flush rewrites up to 16 MiB; not measured.
