# A lock on a directory holds on one mount only

Status: open

- **Found by** a tester model.
- **Symptom.** `flock DIRECTORY COMMAND` runs on two mounts at once.
- **Cause.** The kernel's `fuse_dir_operations` has no `flock` or `lock` method, so the kernel grants the lock itself and sends no
  request.
- **Fix.** None is possible in a FUSE server (Linux 6.1.197). Without those methods, the `flock` system call runs `locks_lock_file_wait`
  and `vfs_lock_file` runs `posix_lock_file`. `fuse_init_dir` installs that table whatever the server negotiates.
- **No refusal either.** Before that, both calls check only the descriptor's access mode and the security modules, and no reply
  changes those. The last request is `OPENDIR`, which is the same for a listing. Polling `/proc/locks` would see the lock only after
  the call has returned.
- **Test.** `test_flock_of_a_directory_excludes_other_mounts`, an expected failure.
