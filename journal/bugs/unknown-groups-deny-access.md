# A mount in a PID namespace denies a group's access during another mount's `chmod`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A caller outside the mount's PID namespace has access through a supplementary group. While another mount alternated two modes that
  both admit that group, 42 of 631 calls failed with `EACCES`. They had no effect.
- **Cause:** If the mode has changed since the kernel's check, the mount repeats the check. The request has thread id 0, so it cannot read the caller's groups.
- **Attempts:** [Changes of the mode and the owner](unknown-groups-drop-setgid.md) now keep the kernel's verdict, unless the owner or the group has changed as well. Doing
  so for every call would admit a caller whose access has just been revoked. Not built: answering `ESTALE`, which the kernel repeats only once.
- **Fix:** For thread id 0 the verdict of `inode_permission` stands. It has used a mode that was current during the call, so the call takes effect as if its check had preceded
  the `chmod`; a call that starts after the `chmod` has returned is denied. `setattr_prepare` can use a much older group. If the result of such a call depends on the caller's groups, the mount
  makes the kernel store the current values and answers `ESTALE`, without an effect. The next call succeeds.
- **Tests:** `test_mount_unknown_groups.py`.
