# On a user's mount, `link` of a new name can get ENOENT during an unlink
Status: open

Found by a model that read `fuse_entry_unlinked`. Another mount links a file while this one removes what was its only name, and a `link` of the new name
on this mount overlaps that removal. It fails without an effect, and a repetition succeeds.

**Cause.** The kernel decrements its count to 0 and discards the overlapping lookup's reply. The mount [corrects the count](bug-link-count-zero-after-removal.md) through a
file handle, which needs root, or through a process's descriptor, of which there may be none. A path would block on the lookup that waits for the correction.

**Test.** `test_mount_name_limits.py::test_user_links_a_name_during_an_unlink_that_races_with_a_remote_link`, which usually misses the race.
