# A held directory that was moved and removed gives ENOENT through `/proc`

Status: open

- **Found by:** a tester model's check of recorded calls.
- **Symptom:** A mount holds a descriptor of `a/d`. While it is late, another one moves `d` to `b/d` and removes it. `stat` and `getxattr` of `/proc/self/fd/N`,
  and `stat` of `..` relative to the descriptor, then give ENOENT. `fstat` succeeds, and no data is affected.
- **Cause** (from reading): `PathMonitor::confirm_parent` reports a deleted directory as missing if its parent differs from the node's. No repair moves a removed directory.
- **Attempts:** None, for lack of time.
- **Test:** `test_removed_held_directory.py::test_moved_and_removed_directory_has_attributes`, an expected failure.
