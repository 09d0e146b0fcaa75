# A call with two errors reports another one than a local file system

Status: open

**Found by** `test_mount_reference.py`, which then converted the error and so hid the difference.

**Effect.** Another mount removes a directory that this one holds. A `link` of a directory into it gives `EPERM`, and a `rename` of `file/` gives
`ENOTDIR`, where a local file system gives `ENOENT`. Both conditions hold, POSIX allows either error, and the call has no effect.

**Cause.** The kernel tests its own flag for a removed directory, and then the type of the source, before it sends a request. A late mount has
not set that flag yet. No fix was attempted.

**Test.** `test_mount_outdated_directories.py::test_removed_target_directory_precedes_the_type_of_the_source`. The random comparison now also
reports each occurrence as an expected failure.
