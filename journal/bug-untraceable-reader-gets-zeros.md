# On a user's mount, an untraceable reader of a truncated file gets zeros
Status: open

- **Found by:** a developer model, as the remainder of [another bug](bug-user-mount-reads-zeros.md).
- **Cause:** `fuse_read_update_size` ignores a short `READ` after a concurrent reply. Without root, a name, or a descriptor that it may
  inspect, the mount can neither read nor lower the kernel's size.
- **Attempt:** refusing a short `READ` below the assumed size if the kernel's cannot be read. Zeros remained in 3 of 3 runs, so it was
  undone. By the code, the mount assumes the lower size after its next update. Without that assumption it would refuse the file's last page
  until the last `close`, because nothing confirms the kernel's size.
- **Test:** `test_mount_truncated_reads.py::test_untraceable_reader_of_an_unlinked_file_sees_no_zeros`.
