# Copies from the last 100 ms before a crash serve without `cluster restore`
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** The directories of three paused servers were copied. The servers acknowledged one more file and were killed at once. With the copies in place they became healthy,
  without that file and without `RESTORE_REQUIRED`. The file's writer got `EIO`. With a second between the last write and the kill, they waited for the command.
- **Cause:** The witness file gets the log's sequence number [every 100 ms, without a sync](../../docs/internals/history.md#recognizing-a-restored-directory).
- **Not tried:** Sync the witness file before each acknowledgment, which adds a write on a second disk to every change.
- **Test:** `test_lost_logs.py::test_copies_from_just_before_a_crash_do_not_serve_without_a_restore`, an expected failure.
