# An unreadable `RENAME_NOREPLACE` sees both names of another mount's rename
Status: open

- **Found by:** the model that [fixed the readable calls](rename-sees-both-names.md).
- **Symptom:** `EEXIST` instead of `ENOENT`, without an effect, through io_uring or if the mount may not trace the caller.
  The mount also misses the lookups if both operands have the name of the target's directory, as in `old/N/N` to `new/N/N`.
- **Cause:** `do_renameat2` decides after two lookups, and `FUSE_LOOKUP` does not carry `LOOKUP_RENAME_TARGET`.
- **Wrong guesses:** That the requests equal those of an `open` with `O_PATH` and a `stat`. Under `default_permissions`, `may_lookup` sends a `GETATTR` before each component, so only
  a rename looks up two names in a row. The same request had already fixed `old/N/N`: that case passed before any change.
- **Fix:** The mount recognizes the two lookups by their sequence, for any caller with a thread id, and no longer matches them with the paths.
- **Withdrawn refusal:** `ESTALE` for a lookup that may be the target's. `filename_create` does not repeat it, so workers that claim jobs with `link` got that error in 4 of 262 calls
  outside the PID namespace, and in 46 of 581 inside it. Such programs handle `EEXIST`, which is true of the target and which ext4 returns too.
- **Remainder:** `EEXIST` without an effect, for a rename outside the PID namespace, and for a link that is unreadable or whose paths do not identify the target's lookup.
- **Proof:** Those callers' requests interleave without an id, so the lookups of one rename equal those of two `stat` calls or of a `stat` and a `mkdir`. `ENOENT` would be wrong for the
  `stat`. `ESTALE` would reach `mkdir -p`, because `filename_create` does not repeat a lookup, and a second one would reach any call. For a cached entry it would detach the mounts below it.
- **Tests:** `test_mount_rename_errors.py`, whose `test_rename_outside_the_pid_namespace_never_sees_both_names` is an expected failure, and `RenameTargetTest`.
