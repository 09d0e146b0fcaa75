# A killed writer left half of a 200-byte record
Status: fixed

- **Found by:** a tester model, after [`O_WRONLY` descriptors began to use the page cache](io-uring-writes-overwrite.md).
- **Symptom:** a process overwrote a record across a page boundary and got SIGTERM. In 13 of 20 runs the record mixed two writes.
- **Cause:** `fuse_fill_write_pages` ends a request after a partial page that is not up to date. A killed caller sends no second request.
- **Fix:** the mount reads the call's length, and stores that first part together with the second, as it does for appends. It drops the
  part of a `pwrite` if the caller is killed in between, unless a reader on that mount has received it. The parts of a killed append are
  dropped too, if the file is open only once on that mount. [Some writes are still
  divided](mount-write-is-divided.md).
- **Attempt:** the first version took the last part of a completed call for a first part, and dropped it after a kill
  (`test_completed_overwrite_from_an_absent_page_survives_a_kill`). The mount now inspects every request.
- **Test:** `test_mount_divided_writes.py::test_terminated_writer_leaves_a_whole_overwrite` and
  `test_terminated_writer_leaves_whole_appends`.
- **Cost:** three `/proc` reads for each such overwrite. Speed was not measured. If an earlier write's error arrives between the parts,
  the call returns a short count without storing it, and the next `write`, `close` and `fsync` fail.
