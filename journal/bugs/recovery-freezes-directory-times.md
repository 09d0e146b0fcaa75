# After an accepted data loss, creates left their directory's mtime unchanged

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `cluster recover` lost creates in wide directories whose times a `stat` had already merged. After a clean repair, 24 to 27 of 120 new creates
  did not change the mtime.
- **Cause:** A directory's home ignores a holder's change up to the log index that it has merged, and the recovered holder repeated those indexes.
- **Fix:** `Range.change_index` gets the offset that [file ids](recovery-repeats-file-ids.md) have after a recovery. Other terms have none, so the format is unchanged.
- **Test:** `test_directory_times_after_recovery.py`.
- **Cost:** The encoded index is up to 6 bytes longer after a recovery. Time was not measured.
- **Failed attempts:** None.
