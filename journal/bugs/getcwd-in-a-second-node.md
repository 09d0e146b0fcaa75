# `getcwd` fails for one of two processes that entered a directory under different names
Status: fixed in part

Found by a model that read `d_splice_alias`. One process enters a directory, another mount renames it while this one is late, and a second process enters the new name.
After the repair, `getcwd` gets `ENOENT` in one of them until it changes its directory.

**Cause.** Each name of a directory has its own node, only one kernel entry can have the new name, and `getcwd` fails in an unhashed entry without a request.

**Partial fix.** After a rename within one parent, the lookup of the new name returns the held node, and the kernel moves its entry; `__d_unalias` needs no
lock for that. It costs that lookup one more round trip.

**Undone attempt (`0ebc4747`).** After a move to another parent, the lookup returns the held node too, and the thread's next request shows whether the kernel has moved its entry (`LookupMoves`).
If it has not, the kernel repeats the call, which gets a second node as before. On a late mount, both processes had the right path for 30 of 30 directories, instead of none.
Beside continuous renames between directories it was 1 of 30, and no call got `ESTALE`. It also missed calls that change a name, use `O_PATH`, or have `..` or a symbolic link.
A tester model then found lookups that no request follows: that of a mount point, and `stat --cached=always`. The next lookup stalled for 1 s and returned a second node, and `d_invalidate`
detached the mounts on and below the directory, in 5 of 5 runs with a hidden mount point. That loses a tmpfs, which is worse than a failed `getcwd`.

**What remains.** A move to another parent. Within one parent, a lookup by a rename or an unreadable call, because `vfs_rename` succeeds without a request if both operands are one node.

While two mounts renamed held directories, a tester model found `/proc/self/fd/N` still wrong after 7 idle seconds in 3 of 25 rounds: twice "(deleted)", and once
a former path. That probably has this cause, which was not confirmed.

**Attempt that failed.** A build that returned the first node under any parent passed the test. But between parents `__d_unalias` only tries `s_vfs_rename_mutex`:
on a late mount beside unrelated renames, 7 of 38 `stat` calls of the new name failed with `ESTALE`, and none of 38 without that change.
Refusing the second lookup would hide the directory from every process. Two existing nodes cannot be merged, and `getcwd` tests `d_unlinked` and sends
no request, so the mount can neither delay it nor choose its error (Linux 6.1.197).

**Test.** `test_mount_name_limits.py::test_getcwd_succeeds_under_the_old_and_the_new_name`.
