# On a user's mount, `link` of a new name can get ENOENT during an unlink
Status: fixed

Found by a model that read `fuse_entry_unlinked`. Another mount links a file while this one removes what was its only name, and a `link` of the new name
on this mount overlaps that removal. It fails without an effect, and a repetition succeeds.

**Cause.** The kernel decrements its count to 0 and discards the overlapping lookup's reply. The mount [corrects the count](link-count-zero-after-removal.md) through a
file handle, which needs root, or through a process's descriptor, of which there may be none. The new name would block on the lookup that waits for the correction.

**Fix.** Before it answers the removal, the mount opens the inode through the removed name. The kernel still has that entry and revalidates it
without the parent's lock, and the mount answers its own lookup with the file. That costs a path resolution in a removal that follows a remote link.

**Lookups of the removed name.** After a reply with `ENOENT` or another file, `fuse_dentry_revalidate` drops the entry. A new one needs the parent's lock, which the
removal holds. So the first version stalled the removal for 1 s and left the count at 0: beside a polling process, 55 of 300 renames stalled and 37 left a
wrong count. Such a reply now waits for the answer to the removal, for at most 1 s, and both numbers were 0 in three runs.
Like every repair, this one needs a mount point that no other mount hides.

**Tests.** In `test_mount_name_limits.py`: `test_user_links_a_name_during_an_unlink_that_races_with_a_remote_link`,
`test_user_mount_reports_no_deletion_of_a_remotely_linked_file`, and
`test_user_mount_keeps_the_link_count_beside_lookups_of_the_removed_name`.
