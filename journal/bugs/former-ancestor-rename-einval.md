# The rename of a former ancestor onto a file gets EINVAL instead of ENOTDIR
Status: fixed

Found by a model that read `lock_rename`. It took a late mount, a caller outside its PID namespace, and a second such caller's lookups.

**Cause.** The lookup of a file looked for former ancestors only after the same thread's lookup of a directory, and all callers with thread id 0 share one history.

**Fix.** Every lookup with thread id 0 makes the check.

**Test.** `test_mount_name_limits.py::test_former_ancestor_is_not_renamed_onto_a_file_outside_the_pid_namespace`.

**Cost.** Such a lookup reads the leases of the file's ancestors, or requests them (not measured).
