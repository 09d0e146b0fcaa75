# A read-only mapping lacks another mount's synced write for up to a second
Status: open

- **Found by:** a tester model.
- **Symptom:** a process has a shared mapping of an `O_RDONLY` descriptor. Directly after another mount's `fsync`, it loaded the former byte in 200 of 200 rounds.
  The write arrives within a second, or at once with a file lock or an `O_RDWR` descriptor.
- **Cause:** only an `O_RDWR` descriptor takes a [write delegation](../write-delegations.md), so no `fsync` recalls the pages of other readers.
  `fuse_file_mmap` sends no request, and neither does a load from a cached page. The mount cannot tell such a mapping from any other reader.
- **Test:** `test_mount_recalls.py::test_read_only_mapping_has_a_synced_write`.

None of these was built:

| Option | Cost |
|---|---|
| Each read-only open takes a delegation | Each open of a shared reference would commit a change of its inode. An inode has at most 64 delegations |
| The `fsync` waits for the subscribed readers | A reader subscribes 500 ms after its open, and again after each change or failover, so the result would remain possible. One paused `tail -f` would delay the writer for 15 s |
| A lease from each read-only open, in the leader's memory | The same delay, and every `fsync` after a failover would wait out the leases. [Read leases were deleted](../stopped-client-clocks.md#what-was-deleted) for that reason |
