# An import missed another source with equal inode numbers

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A second file system was imported over the first. Its files of equal size and `mtime` kept the first one's content.
- **Cause:** A directory's record had only the source's inode number, and file systems that are filled alike assign the same numbers.
- **Fix:** The record also has the birth time, where the source reports one. The device number would differ between machines and after a restart.
- **Test:** `test_sync_comparison.py::test_import_notices_another_source_with_equal_inode_numbers`.
- **Cost:** The copy-up of a directory on overlayfs changes its birth time, so its own files are compared once.
