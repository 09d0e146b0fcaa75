# A held directory that was moved and removed gives ENOENT for `..`

Status: open

- **Found by:** a tester model's check of recorded calls.
- **Symptom:** A mount holds a descriptor of `a/d`. While it is late, another one moves `d` to `b/d` and removes it. `stat` of `..` relative to
  the descriptor then gives ENOENT. No data is affected. The same error for `/proc/self/fd/N` is [fixed](procfs-link-of-moved-directory-gives-estale.md).
- **Cause** (from reading): `PathMonitor::confirm_parent` reports a deleted directory as missing if its parent differs from the node's. No repair moves a removed directory.
- **Attempts:** None, for lack of time.
- **Test:** `test_removed_held_directory.py::test_moved_and_removed_directory_has_attributes`, an expected failure.
