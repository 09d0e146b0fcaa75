# A divided append reports bytes that it never stores
Status: fixed

- **Found by:** a tester model, in the [fix for divided appends](divided-append-interleaves.md).
- **Cause:** the earlier parts were acknowledged before any check, and the next `write` consumed the error, so `fsync` succeeded.
- **Fix:** a lost lock or a pending error fails the first part. A later error stays until `fsync`. [One case
  was fixed later](synchronous-append-short-count.md).
- **Tests:** `test_mount_write_completion.py::test_divided_append_fails_at_once_after_the_lock_was_lost` and
  `OpenFileTableTest.ErrorOfADividedAppendStaysUntilFsync`.
- **Cost:** none.
