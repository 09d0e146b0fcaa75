# `put -r` replaces a file with a symlink to it after redirecting that symlink's path

Status: fixed

- **Found by:** a tester model, as the remainder of [a fix](symlink-replaces-its-target.md).
- **Symptom:** The source's `v1/file` is a symlink to `MOUNT/current/file`, which is the target's `v1/file`. The same copy changes `current` from `v1` to `v2`.
  It exits with 0, and the file is replaced by a dangling symlink.
- **Cause:** Each symlink is checked when it is copied, and by then this one no longer leads to its target.
- **Other cases,** from a second tester model and without tests: two hard links are replaced by symlinks to each other, because both checks precede both renames;
  and a file is replaced by a symlink to its bind mount, which has another name. A comparison of files instead of names refused both, but also valid copies.
- **Attempts:** Three versions of that check miss this case. Checking all symlinks before the first change was not built.
- **Test:** `test_symlink_replacement.py::test_put_keeps_the_file_behind_a_symlink_that_it_redirects`, an expected failure.
- **Later fix:** [No symlink replaces a regular file](../one-copy-implementation.md#symlinks-that-replace-files) without `--force`, and nothing is resolved. The test passes.
