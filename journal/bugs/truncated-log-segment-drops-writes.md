# A single server started with a truncated log segment
Status: fixed

- **Found by:** a tester model.
- **Symptom:** With its current segment at 0 bytes, a single server started, was healthy, and lacked up to 26 of 300 acknowledged files.
- **Cause:** `log/manifest` had no sizes, and a log without its newest batches only looks shorter.
- **Fix:** The manifest has the size of each segment, and a shorter file is corruption, like a missing one.
- **Test:** `test_damaged_manifests.py::test_single_server_does_not_start_with_a_truncated_log_segment`.
- **Cost:** The size takes the upper 4 bytes of each entry, which were 0. A start adds it to an older manifest. An earlier build of format 2 takes the
  new entries for missing segments. A tester model found the consequence: a return to such a development build quarantines every log instead of refusing
  to start, and all groups report `SHARD_LOGS_LOST`, also after the next upgrade.
- **Failed attempts:** None.
