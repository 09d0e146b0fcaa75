# fsspec's `read_block` and `tail` fail, and `lexists` follows a symlink
Status: fixed

- **Found by:** tester models, in 0.1.0.
- **Symptom:** Files had no `size`, and `lexists` was false for a dangling symlink.
- **Cause:** Both came from fsspec's defaults.
- **Fix:** `FileSystemFile.size` and `HlfsFileSystem.lexists`.
- **Test:** `test_python.py::test_fsspec_operation_matches_local_file_system`.
- **Cost:** None.
