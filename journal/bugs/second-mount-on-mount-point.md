# A second mount on one mount point is not refused
Status: fixed

Found by a tester model. The second mount hid the first, which could then no longer repair its tree.

**Fix.** `hlfs mount` fails if the directory is the root of an hlfs mount. It checks before it connects, and again directly before it mounts.
Two commands can still pass the second check in the same instant.

**Test.** `test_second_mount_on_a_mount_point_is_refused`. No cost.
