# `stat` through a link in `/proc` waits for every holder of the first directory on the mount

Status: open

- **Found by** the developer model of [a related fix](file-stat-waits-for-ancestor-holder.md).
- **Symptom.** `stat("/proc/self/root/MOUNT/file")` of a file on a healthy shard waits while another holder of `/` has no majority.
  No answer is wrong.
- **Cause.** FUSE does not say whether a GETATTR is a search check. The mount infers that from the directory at which the path enters it,
  which it finds only through the kernel's cached entries. Otherwise it must collect the directory's times. The same holds if the
  mount cannot read the caller's path, or if mount tables change during each of its attempts.
- **Rejected design.** An uncached resolution can send requests to the mount itself, or block in another file system. No fix was built.
- **Workaround.** Use the direct path.
- **Test.** `test_mount_stat_in_outage.py::test_stat_through_a_procfs_link_succeeds`, an expected failure.
