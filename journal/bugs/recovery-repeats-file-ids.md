# File ids repeated after an accepted data loss
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `cluster recover` or `log/reset` lost the creation of an open file. A write to its descriptor then changed a new,
  unrelated file.
- **Cause:** A file id was a log index, and the lost indexes were used again.
- **Fix:** `log/reset` raises the term to the wall clock's milliseconds, as `cluster recover` does. The ids of such a term have an offset
  of 64 per millisecond. A second loss is covered unless the shard has logged over 64,000 entries per second since the first.
- **Test:** `ForcedRecoveryTest.IdsOfLostFilesAreNotUsedAgain`, `test_accepted_data_loss.py::test_log_reset_repeats_no_file_id`.
- **Cost:** A recovery skips about a sixth of the shard's 2^48 ids; later ones skip few.
