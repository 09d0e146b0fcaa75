# `umount` of an unused mount gets EBUSY while another client renames a directory
Status: open

Found by a tester model, in 6 of 60 unmounts directly after a process had left the directory. It is fixed for root's mounts.

**Cause.** The mount resolves the directory's new path to move the kernel's entry, and that holds a reference to the mount.

**Fix for root.** The path is resolved in a detached bind mount, which is reused for 100 ms. The mount's process exits after that resolution.
The cost is an `open_tree` call for each such period; not measured.

**What remains.** `fusermount3 -u` can still fail; a repetition or `-z` succeeds. A user's bind mount needs [new namespaces](user-mount-busy-during-drop.md).
That was not tried here: the rename waits only 300 ms for the repair, and a late one makes `getcwd` return the former path, which is worse.

**Tests.** In `test_mount_background_work.py`: `test_unmount_succeeds_during_a_remote_rename`, and
`test_unmount_by_a_user_succeeds_during_a_remote_rename` (expected to fail).
