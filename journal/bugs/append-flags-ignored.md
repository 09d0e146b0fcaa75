# `RWF_APPEND` overwrites, and `RWF_NOAPPEND` appends
Status: fixed

- **Found by:** tester models.
- **Cause:** `fuse_write_flags` sends the descriptor's flags, not those of `pwritev2`. `RWF_APPEND` therefore wrote at the kernel's size,
  over another mount's append.
- **Fix:** the mount reads the call's flags from `/proc`. [Unreadable calls](unreadable-append.md) remain.
- **Tests:** `test_mount_appends.py::test_rwf_append_keeps_the_append_of_another_mount` and `test_rwf_noappend_writes_at_its_offset`.
- **Cost:** that of [divided appends](divided-append-interleaves.md).
