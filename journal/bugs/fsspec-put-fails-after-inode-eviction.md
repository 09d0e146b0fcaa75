# fsspec's `put` raises `EBUSY` for a directory that was not replaced

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The source is on overlayfs without `xino`, with layers on different file systems. A file is created in the parent of a recursive `put`'s source, or in
  the directory of a pattern, and the kernel evicts the inodes. `put` raises `EBUSY`; it can be repeated.
- **Cause:** An [earlier fix](fsspec-get-mixes-directory-versions.md) caused this bug. It takes a local directory as replaced if both its inode number and
  its change time differ. The eviction changes the first, and the new file the second. The source, its subdirectories and its ancestors are all compared.
- **Attempts:** None. Without the comparison of ancestors and of a pattern's directory, `put` silently mixed two versions, which is worse.
- **Test:** `test_copy_known_issues.py::test_fsspec_put_survives_an_inode_eviction`, an expected failure.
- **Later fix:** [One implementation](../one-copy-implementation.md) keeps the directory open, and compares no ancestor. The test passes.
