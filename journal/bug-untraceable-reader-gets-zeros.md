# On a user's mount, an untraceable reader of a truncated file gets zeros
Status: open

- **Found by:** a developer model, as the remainder of [another bug](bug-user-mount-reads-zeros.md).
- **Cause:** `fuse_read_update_size` ignores a short `READ` after a concurrent reply. Without root, a name, or a descriptor that it may
  inspect, the mount can neither read nor lower the kernel's size. It could refuse such a `READ`, but would then also refuse those for which
  the kernel's size is already right. That was not built.
- **Test:** `test_mount_truncated_reads.py::test_untraceable_reader_of_an_unlinked_file_sees_no_zeros`.
