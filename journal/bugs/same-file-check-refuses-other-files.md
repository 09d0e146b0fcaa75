# The checks for the same file refuse some valid commands

Status: open

- **Found by:** a tester model.
- **Symptom:** `mv` refuses to replace a file with a symlink to its namesake on another cluster's mount, and waits if that mount is unavailable.
  `put -r` from an overlayfs to its lower directory reports an error for each unchanged file.
- **Cause:** [`mv` resolves the symlink locally](moved-absolute-symlink-replaces-its-target.md) and compares the inode numbers of the parents, which are equal for two roots.
  overlayfs passes on the inode number and change time that [a copy compares](copy-replaces-its-source.md).
- **Fix:** None. The checks stay, because they prevent losses.
- **Test:** `test_commands_through_mount.py::test_moved_symlink_may_name_a_file_of_another_cluster`, an expected failure. It shows only the refusal of `mv`.
- **Cost:** None.
- **Attempts:** None was built. A mount would have to reveal its cluster's id.
- **Later fix:** [No symlink replaces a regular file](../one-copy-implementation.md#symlinks-that-replace-files) without `--force`, and nothing is resolved. With that option, the test of `mv` passes. The errors on overlayfs remain: `test_copy_known_issues.py::test_put_from_an_overlay_to_its_lower_directory`, an expected failure.
