# The mount misses the checks for which the kernel sends no request
Status: fixed

Found by tester models. Any user could watch a directory of mode 700, `..` needed no search permission, and a FIFO could be reopened
after `chmod`. On Linux 6.1 a denied `stat` detached the mounts below that path, which had since been avoided with a false `ENOMEM`.

**Cause.** Without `default_permissions`, `fuse_permission` grants everything, and the mount could refuse only the requests that it got.

**Fix.** The option is always set. The checks of FIFOs, sockets, symbolic links, `access` and the search permission are deleted. So are
the [predicted operands](../mutation-round-trips.md), which never applied with that option, and which could turn `EEXIST` into `EROFS` or `EACCES`.
The mount's rules remain for [modes that the kernel may not have](kernel-keeps-former-mode.md).

The kernel's check and `stat` send the same `GETATTR`. A lease answers it if the call's paths show that a lookup follows: the name is an
intermediate one, or all paths only descend and one starts in that directory. Without the second rule, each `stat` collected the times of the root.

**Tests.** `test_mount_mode_changes.py`, `test_mount_permissions.py` and `test_bind_mount_survives_a_denied_search`.
`test_mount_privileges.py` compares capabilities, user namespaces and `fs.protected_hardlinks` with a local file system, and
`test_bind_mount_survives_eviction` covers `--max-inodes`; both had been fixed earlier.

**Cost.** Twice the FUSE requests for each path component. `round_trip_test.cc` pins the serial round trips:

| | Before | After |
|---|---|---|
| `stat` of a file, `mkdir` | 1, 3 | 1, 3 |
| Exclusive create, `symlink`, `unlink`, `rmdir` | 2 | 3 |
| `rename` | 2 | 4 |
| `link` within a task, and of a shared reference | 3, 4 | 4, 5 |

Medians in ms of 400 calls at depth 6, in three alternating runs with 4 servers on tmpfs and a load average of 80. "After" has other fixes too.

| | Before | After |
|---|---|---|
| `stat` | 0.25, 0.19, 0.22 | 0.43, 0.44, 0.42 |
| Exclusive create and `close` | 1.23, 1.26, 1.25 | 1.76, 1.53, 2.09 |
| `rename` | 1.51, 1.45, 1.33 | 3.58, 2.32, 4.21 |
