# Two renames between the same names waited 2 s for each other
Status: fixed

- **Found by:** one failure of `test_renames_and_mode_changes_do_not_stall`, with 2.03 s.
- **Symptom:** six threads on two mounts create, change and rename three names. At a load average of 150, all of them stalled 3 times in 47,000 calls.
- **Wrong guess:** a thread of the mount that waits for a lock of the kernel, as in an earlier failure of that test. During the stalls, the mounts only waited for replies.
- **Cause:** one client renames `a` to `b`, and another `b` to `a`. Each confirms its client during its prepares, and so reserves both names at its file's home. Each prepare
  then waits for the other's reservation until `kLockTimeout`. Locks use wait-die, but reservations had no priority.
- **Fix:** a reservation has the priority of its request. A prepare that meets an older one fails with `kConflict`, and its request is repeated.
- **Cost:** such a prepare is repeated where it used to wait. That needs two concurrent changes of one name.
- **Test:** `CrossingRenamesTest`, which had 26 timeouts in 20 rounds.
