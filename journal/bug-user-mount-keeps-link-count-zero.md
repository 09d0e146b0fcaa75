# On a user's mount, `link` of a new name can get ENOENT during an unlink
Status: open

Found by a model that read `fuse_entry_unlinked`. Another mount links a file while this one removes what was its only name, and a `link` of the new name
on this mount overlaps that removal. It fails without an effect, and a repetition succeeds.

**Cause.** The kernel decrements its count to 0 and discards the overlapping lookup's reply. The mount [corrects the count](bug-link-count-zero-after-removal.md) through a
file handle, which needs root, or through a process's descriptor, of which there may be none. The new name would block on the lookup that waits for the correction.

**Partial fix.** Before it answers the removal, the mount opens the inode through the removed name. The kernel still has that entry and revalidates it
without the parent's lock, and the mount answers its own lookup with the file. That costs a path resolution in a removal that follows a remote link.

**What remains.** Another process looks up the removed name between the commit and the correction. It must get `ENOENT`, after which
`fuse_dentry_revalidate` drops the entry. A new one needs the parent's lock, which the removal holds, so the attempt ends after at most 1 s.
A hidden mount point has the same effect. No notification raises a count, and `vfs_link` fails at 0 without a request.
The removal has committed, so it cannot be refused either. A precondition on the link count at the servers would allow that; it was not built.

**Tests.** In `test_mount_name_limits.py`: `test_user_links_a_name_during_an_unlink_that_races_with_a_remote_link`,
`test_user_mount_reports_no_deletion_of_a_remotely_linked_file`, and
`test_user_mount_keeps_the_link_count_beside_lookups_of_the_removed_name` (expected to fail).
