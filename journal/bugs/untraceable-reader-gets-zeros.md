# On a user's mount, an untraceable reader of a truncated file gets zeros
Status: fixed

- **Found by:** a developer model, as the remainder of [another bug](user-mount-reads-zeros.md).
- **Cause:** `fuse_read_update_size` ignores a short `READ` after a concurrent reply. Without root, a name, or a descriptor that it may
  inspect, the mount can neither read nor lower the kernel's size. No notification lowers it.
- **Partial fix:** the mount opens the file by a temporary name in its root directory, which only its own threads can resolve. That costs
  three lookups, only if all other ways have failed. No zeros appeared in 51 runs on Linux 7.3, nor in one on 6.1.
- **Second partial fix:** that open can [wait for a directory's lock](user-mount-reads-wait-for-directory-lock.md). After the timeout of
  2 s the mount admitted the short `READ`, and a tester model got zeros with a visible mount point. That `READ` now fails with `EINTR`, on
  root's mount too. Zeros appeared in 3 of 9 runs before, and in none of 27 after, on Linux 7.3.
- **Failed refusal:** refusing a short `READ` below the assumed size if the kernel's cannot be read. Zeros remained in 3 of 3 runs, so it was
  undone. By the code, the mount assumes the lower size after its next update. Without that assumption it would refuse the file's last page
  until the last `close`, because nothing confirms the kernel's size.
- **Fix:** a reader outside the PID namespace now gets the temporary name too. If no way leads to the inode, as on a detached mount, the mount remembers the highest size that the
  kernel may have. A short `READ` below it fails with `ESTALE` until the size can be read, a local truncation assigns it, or the file is closed. Whole pages stay readable.
- **Regression of that fix:** it took any failure to read the size for a detached mount. The threads of a mount whose real and effective user differ may not use it
  (`fuse_allow_current_process`), so a plain read of a file that another mount had shortened got `ESTALE`: 6 of 6 runs of `test_faults_killed_jobs.py`. The refusal now requires a hidden mount point.
- **Race in that fix:** zeros remained in 1 of 36 runs under load. While a `READ` waited for the kernel's size, a failed lowering reduced the assumed size, and the `READ` was admitted by it.
  The remembered size is now compared after that wait too.
- **Tests:** `test_mount_truncated_reads.py`, and `SizeTimeoutTest` in the simulator.
