# A write undoes another mount's `chmod`, or keeps a new setuid bit
Status: fixed

Found by tester models: root changed 2777 to 600 and 666 to 4755, and a user's write through an older descriptor left 777 and 4755. `chown(-1, -1)` kept the bits too.

**Cause.** The mount computed an absolute mode from the attributes that it had cached.

**Fix.** `Write`, `PunchHole` and `SetAttributes` carry a `PrivilegeRemoval`, which the home applies to the current mode in the same log entry.
Every change of the owner or the group implies one, also through the library.
If the mount cannot read the caller's system call, as on User Mode Linux, another user's `chown(-1, -1)` of a setuid file keeps the mode, but returns 0 instead of `EPERM`.

**Tests.** `test_change_clears_the_privileges_of_the_current_mode`, `test_chown_without_ids_clears_privileges_only_for_the_owner`.

**Cost.** A field in three requests. A `chmod` that sets one of these bits [first recalls the buffered writes](buffered-write-clears-later-chmod.md).
