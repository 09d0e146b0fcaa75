# An unreadable `SEEK_END` takes 2 s after another mount's append

Status: open

- **Found by:** a tester model.
- **Symptom:** The mount runs in a PID namespace, and a caller outside it has a file open with `O_RDWR`. After another mount's append, `lseek(SEEK_END)`,
  `setxattr` and a non-owner's `utimensat(NULL)` each take 2 s. The answers are right. The legacy `utime` stalled once on an ordinary mount.
- **Cause** (from reading): The call holds the inode's lock during its `GETATTR`, and the raise of the size waits for that lock until its timeout. The
  [fix for readable calls](seek-end-waits-for-itself.md) needs the number of the system call. `changes_attributes` also lacks `utime`, `utimes`,
  `futimesat` and `setxattrat`.
- **Why it is open:** A read sends the same `GETATTR` without the lock. If every unreadable caller counted as the lock's holder, the size could
  be raised beside a running write. No fix was built.
- **Test:** `test_mount_unknown_callers.py::test_seek_to_the_end_does_not_stall_outside_the_pid_namespace`, an expected failure.
