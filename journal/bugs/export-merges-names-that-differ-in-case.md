# An export to a target that ignores case dropped a file and succeeded

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Of `sample` and `Sample`, exFAT kept one. `sync` exited with 0 in 22 of 80 runs, and `get -r` always.
- **Cause:** Two jobs of `sync` passed the check for a missing name together. `get -r` replaces any file.
- **Fix:** A mutex covers that check and the rename. If two names of a listing differ only in case, `get -r` and fsspec probe the target with a temporary file, and report all but one.
- **Rejected:** `RENAME_NOREPLACE` would need a fallback for file systems that lack it, such as NFS.
- **Limit:** `get -r` compares only the names of one listing, and knows no Unicode normalization. After a rename that changes only the case, `sync --delete` fails once and deletes the old name, as on a full target.
- **Wrong guesses:** A second tester model showed that folding only ASCII letters is not enough, and that such a rename blocked all deletions for ever. A third one found that `get -r` then aborted without the locale `C.UTF-8`; it now folds only ASCII letters there.
- **Test:** `test_export_targets.py::test_export_fails_if_its_target_merges_two_names`.
