# An unreadable `RENAME_NOREPLACE` sees both names of another mount's rename
Status: open

- **Found by:** the model that [fixed the readable calls](rename-sees-both-names.md).
- **Symptom:** `EEXIST` instead of `ENOENT`, without an effect, through io_uring or if the mount may not trace the caller.
  The mount also misses the lookups if both operands have the name of the target's directory, as in `old/N/N` to `new/N/N`.
- **Cause:** `do_renameat2` decides after two lookups, and `FUSE_LOOKUP` does not carry `LOOKUP_RENAME_TARGET`.
- **Why it is open:** The requests equal those of an `open` of the old name with `O_PATH` and a `mkdir` or `stat` of the new one. Reporting the name as
  missing would be wrong for the `stat`. A refusal with `ESTALE` would fail the `mkdir`, because `filename_create` does not repeat a lookup, and so `mkdir -p`.
- **Test:** `test_mount_rename_errors.py::test_unreadable_rename_never_sees_both_names`, an expected failure.
