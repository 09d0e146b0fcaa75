# A rename stalls for 2 s after another mount's `chmod`
Status: fixed

A tester model saw it in a mix of renames and `chmod` on two mounts.

**Cause.** A lookup waits until a thread of the mount has [stored a changed mode](kernel-keeps-former-mode.md). If the kernel had just evicted the inode, or
the mount was not root's, that thread resolved the file's path, and waited for the directory lock of the lookup's caller until the timeout.

**Fix.** `ESTALE` from `open_by_handle_at` proves that the kernel has no inode to update. Another user's mount does not
resolve the path of a file other than a directory for a call that changes a name. It repeats the kernel's checks instead, as for any inode that it cannot reach.

**Tests.** In `test_mount_background_work.py`: `test_renames_and_mode_changes_do_not_stall` and `test_unlink_by_a_user_does_not_stall_after_a_remote_chmod`.

**Cost.** One read of `/proc/PID/syscall` after a changed mode (not measured).
