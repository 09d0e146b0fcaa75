# A held directory that was moved and removed gives ENOENT for `..`

Status: not a bug

- **Found by:** a tester model's check of recorded calls.
- **Symptom:** A mount holds a descriptor of `a/d`. While it is late, another one moves `d` to `b/d` and removes it. `stat` of `..` relative to
  the descriptor then gives ENOENT. No data is affected. The same error for `/proc/self/fd/N` is [fixed](procfs-link-of-moved-directory-gives-estale.md).
- **Cause** (from reading): `PathMonitor::confirm_parent` reports a deleted directory as missing if its parent differs from the node's. No repair moves a removed directory.
- **Why it is right:** POSIX specifies for `rmdir` of an open directory that its entries dot and dot-dot are removed before the call returns. Linux keeps `..` usable, and so
  does a mount that knows the last parent. Only the former parent would be a wrong answer.
- **Related fix:** A creation in such a directory got `EACCES` instead of `ENOENT` if its mode denied writing. The mount now fails that permission check with `ENOENT`.
- **Tests:** `test_removed_held_directory.py`.
