# A failed `O_SYNC` append can return a short count instead of its error
Status: open

- **Found by:** a tester model. The [fix for divided appends](bug-divided-append-interleaves.md) introduced it.
- **Symptom:** if the home refuses a divided append with `O_WRONLY` and `O_SYNC`, the call counts its earlier parts, although none is
  stored. The next `write`, `close` and `fsync` each fail.
- **Cause:** `fuse_direct_io` returns the acknowledged bytes instead of a later error, and sends no `FSYNC`. Storing each part at once would
  interleave records silently.
- **Failed attempt:** using the page cache for such descriptors. The kernel then sends `FSYNC`, and the test passes. But it also divides
  [unreadable appends](bug-unreadable-append.md) at pages: 2 of 240 AIO records of 9,000 bytes from two mounts were torn, and none before.
- **Test:** `test_mount_write_completion.py::test_error_of_a_divided_append_stays_until_fsync`.
