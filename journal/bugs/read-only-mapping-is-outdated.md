# A read-only mapping lacks another mount's synced write for up to a second
Status: open

- **Found by:** a tester model.
- **Symptom:** a process has a shared mapping of an `O_RDONLY` descriptor. Directly after another mount's `fsync`, it loaded the former byte in 200 of 200 rounds.
  The write arrives within a second, or at once with a file lock or an `O_RDWR` descriptor.
- **Cause:** only an `O_RDWR` descriptor takes a [write delegation](../write-delegations.md), so no `fsync` recalls the pages of other readers.
  `fuse_file_mmap` sends no request, and neither does a load from a cached page. The mount cannot tell such a mapping from any other reader.
- **Test:** `test_mount_recalls.py::test_read_only_mapping_has_a_synced_write`.

**Failed attempt:** each read-only open takes a delegation, as one with `O_RDWR` does. It gives the right answer, but one stopped reader then stops every writer of its file.
An inode also has at most 64 delegations, so the 65th mount that reads a shared reference would still be outdated. One run each, at a load average of 130:

| | Present code | With delegations |
|---|---|---|
| Outdated loads after 30 calls of `fsync` | 29 | 0 |
| `open` and `close` of a file | 0.39 to 0.74 ms | 0.83 to 1.14 ms, with a commit |
| `fsync` beside a paused reader | 1 ms | 14.9 s |

**Second attempt, a prototype:** each `fsync` or `close` after a change waits for the readers that [a `chown` reaches](new-owner-refused-on-descriptor.md), which drop their pages.
One run each; the last two rows are medians of three alternating runs at a load average of 80.

| | Present code | Prototype |
|---|---|---|
| Outdated loads after 30 calls of `fsync`, a second after the open | 29 | 0 |
| Outdated loads of one mount that has just opened the file | 20 of 20 | 0 of 20 |
| The same for four mounts | 80 of 80 | 60 of 80 |
| Each `fsync` beside a paused reader | Below 1 ms | 300 ms, without that reader's answer |
| A write, an `fsync`, and another mount's read of the whole file of 16 MiB | 6.3, 3.7, 3.0 ms | 44, 34, 21 ms |
| Create, write 4 KiB, close, rename, link, `stat` | 4.6, 6.4, 5.0 ms | 6.0, 6.8, 5.4 ms |

It was not kept: the home does not know most readers in their first 500 ms, and each `close` of a written file took one more round trip. A flag in the write's reply could
avoid that round trip for a file without readers. That was not built, and would be a partial fix.

**Proof that a mapping cannot be treated differently** (Linux 6.12.124, `fs/fuse/file.c`). `fuse_file_mmap` sends no request, and `fuse_file_vm_ops` resolves a fault of a cached page with `filemap_map_pages`.
Its only refusal is `ENODEV` for `FOPEN_DIRECT_IO`, which the open would have to choose for every reader, and which fails every shared mapping. So a fix must recall all readers. That is possible, at these costs.

These were not built:

| Option | Cost |
|---|---|
| The `fsync` waits for the subscribed readers | A reader subscribes 500 ms after its open, and again after each change or failover, so the result would remain possible. One paused `tail -f` would delay the writer for 15 s |
| A lease from each read-only open, in the leader's memory | The same delay, and every `fsync` after a failover would wait out the leases. [Read leases were deleted](../stopped-client-clocks.md#what-was-deleted) for that reason |
