# `syncfs` does not flush open files
Status: open

- **Found by:** a tester model.
- **Cause:** `fuse_sync_fs` returns success without a request unless `fc->sync_fs` is set, which in Linux 6.1 and 6.12 only virtiofs does.
  So the mount can neither wait nor refuse. The writes are sent within a second.
- **Rejected:** committing each `write` before its reply, the only fix for those kernels. `O_DSYNC` does that: 1,000 writes of 4 KiB took
  2.29 and 2.07 s instead of 0.16 and 0.07, on tmpfs at a load average above 300.
- **Not built:** protocol 7.47 adds `FUSE_HAS_SYNCFS` for root's mounts. Neither Debian 12's kernels nor its libfuse have it, and the tested 7.3 does not offer it, so no test could run that code.
- **Failed attempt:** keeping a mapped page dirty, so that `syncfs` causes a writeback at which the mount commits the file. With a test
  program holding that page on Linux 7.3, `syncfs` returned before the writes were visible in 20 of 20 rounds.
- **Partial fix:** another client's open [recalls the writes](../write-delegations.md). They are not durable when `syncfs` returns; `fsync` makes them so.
- **Test:** `test_mount_write_completion.py::test_syncfs_commits_the_writes_of_open_files`, an expected failure, and
  `test_open_after_syncfs_sees_the_writes_of_open_files`.
  The first one had passed since `stat` recalls writes, although nothing was durable. It now kills the mount after `syncfs`, and the file is empty.
- **Proof:** `fuse_sync_fs` returns at `if (!fc->sync_fs)` (`fs/fuse/inode.c`, line 672 of Linux 6.1.197 and 730 of 6.12.124), and only `virtio_fs.c` sets that flag (lines 1537 and 1789). The tested 7.3 offers protocol 7.46. `syncfs` therefore sends nothing to wait for or to refuse, and
  only a commit before each `write` returns could make it right. That fix exists, and costs a round trip and a log write for each call, which `O_DSYNC` selects.
