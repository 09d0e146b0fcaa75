# Outside the mount's PID namespace, a call reaches a second inode of a renamed file
Status: fixed

Found by a tester model: an open descriptor missed the truncation of the file's new name, and a FIFO had no reader under it.

**Cause.** Without a thread id, that lookup resembles the target of a rename, and gets a [private node](../fuse-nodes.md). Only `OPEN` refused such a node.

**Fix.** A truncation and the permission check of a FIFO or socket refuse it too, and the kernel's repetition gets the public node.

**Test.** `test_mount_anonymous_callers.py`. No cost.
