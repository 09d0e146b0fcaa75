# `getcwd` fails after a rename that the kernel had to repeat
Status: open

Found by a model that read `fuse_dentry_revalidate`. If an operand of such a rename is a working directory or its ancestor, `getcwd` gets `ENOENT` until the mount has restored the entry.

**Cause.** The kernel repeats a call only once, so the repetition gets a private node, which passes the kernel's checks of its outdated tree. A revalidation that returns
another node unhashes the entry, and `getcwd` then fails without a request.

**Why it is not fixed.** Without the private node the rename itself fails with a false `EINVAL` or `ESTALE`. The entry cannot return before the rename has released its locks. No fix was tried.

**Test.** `test_mount_name_limits.py::test_getcwd_succeeds_after_a_repeated_rename`.
