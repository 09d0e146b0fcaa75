# `syncfs` does not flush open files
Status: open

- **Found by:** a tester model.
- **Cause:** `fuse_sync_fs` returns success without a request unless `fc->sync_fs` is set, which in Linux 6.1 and 6.12 only virtiofs does.
  So the mount can neither wait nor refuse. The writes are sent within a second.
- **Options:** committing each `write` before its reply would cost a replicated log write per call. Protocol 7.47 adds `FUSE_HAS_SYNCFS`.
  Neither was built.
- **Test:** `test_mount_write_completion.py::test_syncfs_flushes_open_files`.
