# `fallocate` succeeded beyond the free space

Status: fixed

- **Symptom.** 10 TB succeeded with 63 GB free.
- **Fix.** It fails with `ENOSPC` if its length, less the file's allocated bytes, exceeds the estimate that `statfs` reports. A sample asks up to 32 servers, so one with 64 times
  the required space is reused for 5 minutes.
- **Limit.** No space is reserved: writes are copy-on-write, so a later one can still fail.
- **Rejected.** `EOPNOTSUPP`: `posix_fallocate` of glibc would write every block, which reserves nothing here either.
- **Test.** `test_mount_posix.py::test_fallocate_beyond_the_free_space_changes_nothing`.
