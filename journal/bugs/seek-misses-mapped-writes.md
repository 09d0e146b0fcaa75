# `SEEK_HOLE` reports a hole where a mapping has stored data
Status: fixed

- **Found by:** a tester model.
- **Cause:** the kernel writes no page back for `lseek`.
- **Fix:** the mount collects the stores first.
- **Test:** `test_mount_mapped_writes.py::test_seek_finds_data_that_a_mapping_has_stored`.
- **Cost:** such a call drops the later pages of a file that is open with `O_RDWR`. Not measured.
