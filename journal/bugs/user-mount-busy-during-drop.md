# `umount` gets EBUSY while the mount drops the entries of deleted files
Status: fixed

Found by the model that [replaced the notification with a lookup](contended-directory-rename-estale.md), which introduced it.

**Cause.** The lookup holds a reference to the mount, like any other system call.

**Fix for root.** A series of drops uses one detached bind mount from `open_tree`. `umount` succeeds, and the mount's process exits after the series.
Only that one call, which waits for no request, still refers to the mount point.

**Fix for other users.** `open_tree` needs `CAP_SYS_ADMIN`, so a child that shares the descriptor table calls it in a new user and mount namespace.
That costs a copy of the mount table for each series (not measured). Debian 12 permits it by default. On a host that does not,
`fusermount3 -u` can still fail; a repetition or `-z` succeeds. Returning to the notification was rejected, because that
can drop the name's next entry, after which `getcwd` fails in it.

**Tests.** In `test_mount_background_work.py`: `test_unmount_succeeds_while_entries_are_dropped`, and
`test_unmount_by_a_user_succeeds_while_entries_are_dropped`.
