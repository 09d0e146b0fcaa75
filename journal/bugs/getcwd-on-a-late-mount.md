# `getcwd` returns the former path while a mount is late
Status: open

Found by a tester model. If a mount is paused, cut off or hidden while another one moves a working directory, `getcwd` returns the former path until the mount has repaired its tree.

**Cause.** `getcwd` and `d_path` follow the entries' parents without calling the file system, so they can be neither delayed nor refused.
The only other remedy is to withhold the rename's reply until every mount has answered, and then one dead client would block renames for good.
The rename [waits 300 ms](../fuse-semantics.md#moved-working-directories) for a mount that does not answer, and [up to 5 s](busy-mount-has-outdated-getcwd.md) for a busy one. A call that uses the former path gets the right answer for that path.

**Test.** `test_mount_kernel_limits.py::test_getcwd_follows_a_move_while_the_mount_is_paused`.

**Overload.** `test_getcwd_follows_other_mounts` failed once, with the sanitizers at a load average of 170. On one processor beside 30 busy loops, 3 of 52
renames left the former path, and each of them had taken over a second. That test expects this failure only if the change has taken at least 250 ms,
and in at most two of its three rounds.

**Proof** (`fs/d_path.c`, Linux 6.1). `getcwd` runs under `rcu_read_lock`, and reads only `d_unlinked` and the parents' names. It calls no operation of the file system and checks no timeout.
A stopped mount process changes none of these, so the result can follow the rename only if the rename waits for that process. A rename that failed
instead would let one dead worker block every directory that it has used, since a dead mount cannot be told from a paused one.
