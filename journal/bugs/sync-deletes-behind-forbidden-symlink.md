# `sync --delete` deleted the referent of a symlink that its user could not follow

Status: fixed

- **Found by** a tester model, from the code.
- **Symptom.** A source's symlink led into the target through a directory that only another user may search. The command deleted the file behind it.
- **Cause.** `EACCES` counted as a dangling symlink. A client key may delete what its user cannot reach through a mount.
- **Fix.** Nothing is deleted then, and the error names the symlink.
- **Test.** `test_sync_removals.py::test_sync_keeps_the_file_behind_a_symlink_that_it_may_not_follow`, `test_export_deletes_beside_a_symlink_into_a_private_directory_elsewhere`.
- **Cost.** An import with such a symlink needs a user who can follow it. An export to a local disk refuses only if that directory is inside its target: symlinks into colleagues' home directories
  are common, and would prevent each `--delete` of an ordinary user.
