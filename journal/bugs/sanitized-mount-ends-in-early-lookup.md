# A sanitized mount ended in the early lookup of a target
Status: fixed

- **Found by:** the test suite on a slow machine: `test_writers_on_two_mounts_rotate_the_same_names` lost its mount. The report was not kept.
- **Cause:** `is_missing_target` incremented the end of an empty list of leases, which UndefinedBehaviorSanitizer reports. The value was never used, so a release build was not affected.
- **Reproduction:** The test's calls in a loop, with pauses of the mounts and servers of 0.2 s on average, ended the mount within three minutes.
- **Wrong guesses:** the standby thread of `InlineExecutor`, and canceled reads of procfs. With their timeouts at 0.2 to 0.5 ms, 12 runs passed.
- **Fix:** The comparison precedes the increment.
