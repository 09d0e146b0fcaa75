# `mv` replaces a file with a symlink that names it through a mount

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs mv` and fsspec's `mv` of a symlink to `MOUNT/data/file` onto `/data/file` succeeded, and deleted the only copy.
- **Cause:** Both resolved an absolute symlink only from the cluster's root, where it dangles.
- **Fix:** Partial: both also resolve the source's absolute text on the local machine. The file is still replaced if that machine lacks the mount, or if the source
  is a relative symlink to such a symlink.
- **Test:** `test_commands_through_mount.py::test_moved_symlink_does_not_replace_its_target`; `test_moved_symlink_chain_through_a_mount_keeps_its_file`, an expected failure.
- **Cost:** Local `stat` calls when an absolute symlink replaces a regular file.
- **Attempts:** None was built for the rest. A client does not know the mount points of other machines.
- **Later fix:** [No symlink replaces a regular file](../one-copy-implementation.md#symlinks-that-replace-files) without `--force`, and nothing is resolved. The tests pass.
