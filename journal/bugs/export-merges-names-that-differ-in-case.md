# An export to a target that ignores case dropped a file and succeeded

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Of `sample` and `Sample`, exFAT kept one. `sync` exited with 0 in 22 of 80 runs, and `get -r` always.
- **Cause:** Two jobs of `sync` passed the check for a missing name together. `get -r` replaces any file.
- **Fix:** A mutex covers that check and the rename. If two names of a listing differ only in case, `get -r` and fsspec probe the target with a temporary file, and report all but one.
- **Rejected:** `RENAME_NOREPLACE` would need a fallback for file systems that lack it, such as NFS.
- **Limit:** `get -r` folds only ASCII letters, and compares only the names of one listing. After a rename that changes only the case, `sync` fails until the target's entry is renamed too.
- **Test:** `test_export_targets.py::test_export_fails_if_its_target_merges_two_names`.
