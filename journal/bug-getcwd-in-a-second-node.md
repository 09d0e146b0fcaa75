# `getcwd` fails for one of two processes that entered a directory under different names
Status: open

Found by a model that read `d_splice_alias`. One process enters a directory, another mount renames it while this one is late, and a second process enters the new name.
After the repair, `getcwd` gets `ENOENT` in one of them until it changes its directory.

**Cause.** Each name of a directory has its own node, only one kernel entry can have the new name, and `getcwd` fails in an unhashed entry without a request.

**Why it is not fixed.** The second lookup could return the first node. But `__d_unalias` only tries its locks, so
[any such lookup could fail](fuse-nodes.md) with `ESTALE` during an unrelated rename, which is one of the reasons why a mount is late. That was not tried.

**Test.** `test_mount_name_limits.py::test_getcwd_succeeds_under_the_old_and_the_new_name`.
