# An unreadable `RENAME_NOREPLACE` sees both names of another mount's rename
Status: open

- **Found by:** the model that [fixed the readable calls](rename-sees-both-names.md).
- **Symptom:** `EEXIST` instead of `ENOENT`, without an effect, through io_uring or if the mount may not trace the caller.
  The mount also misses the lookups if both operands have the name of the target's directory, as in `old/N/N` to `new/N/N`.
- **Cause:** `do_renameat2` decides after two lookups, and `FUSE_LOOKUP` does not carry `LOOKUP_RENAME_TARGET`.
- **Wrong guesses:** That the requests equal those of an `open` with `O_PATH` and a `stat`. Under `default_permissions`, `may_lookup` sends a `GETATTR` before each component, so only
  a rename looks up two names in a row. The same request had already fixed `old/N/N`: that case passed before any change.
- **Fix:** The mount recognizes the two lookups by their sequence, for any caller with a thread id, and no longer matches them with the paths.
- **Refusal:** For thread id 0, the lookup of a file's new name gets `ESTALE` if such a caller has found it under a name that it has lost since. A rename, `stat` or `open` is
  repeated by the kernel, and a link fails without an effect. A name is refused once per second, so that a repetition passes.
- **Remainder:** Outside the PID namespace, `EEXIST` without an effect for a directory, for a target that another lookup has already cached or had refused, or for one that is not the source's file.
- **Proof:** Those callers' requests interleave without an id, so the lookups of one rename equal those of two `stat` calls or of a `stat` and a `mkdir`. `ENOENT` would be wrong for the
  `stat`. `ESTALE` would reach `mkdir -p`, because `filename_create` does not repeat a lookup, and a second one would reach any call. For a cached entry it would detach the mounts below it.
- **Tests:** `test_mount_rename_errors.py`, whose `test_rename_outside_the_pid_namespace_never_sees_both_names[directory]` is an expected failure, and `RenameTargetTest`.
