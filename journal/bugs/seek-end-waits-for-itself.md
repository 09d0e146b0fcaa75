# `SEEK_END` takes 2 s after another mount's append
Status: fixed

- **Found by:** a developer model, by reading the kernel.
- **Cause:** `fuse_file_llseek` holds the inode's lock during its `GETATTR`, and the raise of the size waited for that lock until its
  timeout.
- **Fix:** the mount reads the system call, and counts `lseek` as the holder.
- **Test:** `test_mount_file_size.py::test_seek_to_the_end_does_not_wait_for_its_own_inode_lock`.
- **Cost:** one read of `/proc` for such a request after the size has changed.
