# `getcwd` fails after a rename that the kernel had to repeat
Status: open

Found by a model that read `fuse_dentry_revalidate`. If an operand of such a rename is a working directory or its ancestor, `getcwd` gets `ENOENT` until the mount has restored the entry.

**Cause.** The kernel repeats a call only once, so the repetition gets a private node, which passes the kernel's checks of its outdated tree. A revalidation that returns
another node unhashes the entry, and `getcwd` then fails without a request.

**Attempt that failed.** A build that gave a held directory no private node failed the test's valid rename with `EINVAL`, because `do_renameat2` finds the target below
the source in the outdated tree.

**Why no fix is possible** (Linux 6.1.197). That check precedes the `RENAME` request, so either the tree or the operand must change. `__d_unalias` cannot move the former
descendant while the rename holds `s_vfs_rename_mutex`, and another operand makes `fuse_dentry_revalidate` unhash the entry. A new entry needs the parent's lock, which the rename
holds too. `getcwd` tests `d_unlinked` and sends no request, so the mount can neither delay it nor choose its error. The only refusal is that of the valid rename,
which would trade a transient error for one that repeats as long as the mount is late.

**Test.** `test_mount_name_limits.py::test_getcwd_succeeds_after_a_repeated_rename`.
