# On a user's mount, a call can stall for 2 s after another mount's chmod

Status: open

- **Found by:** a tester model; the form with a hard link by the model that [fixed the plain case](user-mount-open-stalls-after-chmod.md).
- **Symptom:** Another mount changes a file's mode and its names. An open with `O_CREAT` stalls for 2 s if the mount last saw the file under
  another hard link whose entry the kernel has dropped. Beside continuous remote changes, `stat` and `link` stalled 7 times in 20 s.
  Without any chmod, `open(O_TRUNC)` and the creation of a sibling stalled twice in 20 s beside remote unlinks. The answers are right.
- **Cause** (from reading): Without root, the mount reaches an inode by its path. `lookup_slow` needs the directory's lock, whose holder waits for
  the mount until a timeout. The form without chmod is probably the [cycle of size updates](user-mount-reads-wait-for-directory-lock.md).
- **Why it is open:** Omitting a path that is still valid could leave an outdated mode in the kernel. No fix was built.
- **Test:** `test_mount_reads_beside_name_changes.py::test_open_with_o_creat_does_not_stall_for_an_uncached_hard_link`, an expected failure.
