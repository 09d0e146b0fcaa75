# On a user's mount, reads and a link or rename wait for each other
Status: open

- **Found by:** a tester model.
- **Symptom:** another mount keeps truncating a file that this one reads, and a process changes one of its names. Both stall for 2 to 58 s.
- **Cause:** without root, the mount opens the file by a name to read or lower the kernel's size, and `lookup_slow` needs the directory's
  lock. The link or rename holds that lock, and its `GETATTR` or `LOOKUP` waits for the size. A timeout of 2 s ends each attempt.
- **Partial fix:** the mount tries the readers' descriptors before the path. The longest call then took 0.07 s in three runs. The request
  for the inode's lock still prefers the path, because a descriptor can belong to a read-only bind mount.
- **Remainder:** readers that are untraceable or have only a mapping. If the file has lost its name, the stall comes from the
  [temporary name](untraceable-reader-gets-zeros.md) in the root directory, which stays because it prevents zeros.
- **Not tried:** temporary names in a directory that only the mount knows. A descriptor that lasts until `RELEASE` would make an `umount`
  right after `close` fail.
- **Tests:** in `test_mount_reads_beside_name_changes.py`, `test_rename_does_not_block_reads`, and the expected failure
  `test_link_does_not_block_untraceable_reads`.
- **Cost:** on a user's mount, each check of the kernel's size scans a reader's descriptors; not measured.
