# On a user's mount, an untraceable reader of a truncated file gets zeros
Status: open

- **Found by:** a developer model, as the remainder of [another bug](user-mount-reads-zeros.md).
- **Cause:** `fuse_read_update_size` ignores a short `READ` after a concurrent reply. Without root, a name, or a descriptor that it may
  inspect, the mount can neither read nor lower the kernel's size. No notification lowers it.
- **Partial fix:** the mount opens the file by a temporary name in its root directory, which only its own threads can resolve. That costs
  three lookups, only if all other ways have failed. No zeros appeared in 51 runs on Linux 7.3, nor in one on 6.1.
- **Second partial fix:** that open can [wait for a directory's lock](user-mount-reads-wait-for-directory-lock.md). After the timeout of
  2 s the mount admitted the short `READ`, and a tester model got zeros with a visible mount point. That `READ` now fails with `EINTR`, on
  root's mount too. Zeros appeared in 3 of 9 runs before, and in none of 27 after, on Linux 7.3.
- **Remainder:** the mount point is detached or covered, so that no path leads to that directory; or the reader is outside the mount's PID
  namespace. The same name is left to try for the second case.
- **Failed refusal:** refusing a short `READ` below the assumed size if the kernel's cannot be read. Zeros remained in 3 of 3 runs, so it was
  undone. By the code, the mount assumes the lower size after its next update. Without that assumption it would refuse the file's last page
  until the last `close`, because nothing confirms the kernel's size.
- **Tests:** in `test_mount_truncated_reads.py`, `test_untraceable_reader_of_an_unlinked_file_sees_no_zeros`, and the expected failure
  `test_untraceable_reader_on_a_detached_mount_sees_no_zeros`. In the simulator, `ShortReadFailsIfReadingTheKernelSizeTimesOut`.
