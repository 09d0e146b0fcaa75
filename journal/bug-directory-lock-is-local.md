# A lock on a directory holds on one mount only

Status: open

- **Found by** a tester model.
- **Symptom.** `flock DIRECTORY COMMAND` runs on two mounts at once.
- **Cause.** The kernel's `fuse_dir_operations` has no `flock` or `lock` method, so the kernel grants the lock itself and sends no
  request.
- **Fix.** None is possible in a FUSE server: it learns of the lock neither before nor when the call returns.
- **Test.** `test_flock_of_a_directory_excludes_other_mounts`, an expected failure.
