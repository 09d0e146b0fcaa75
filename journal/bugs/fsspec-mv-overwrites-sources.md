# fsspec's `mv` renames several sources onto one name
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `mv("/runs/*/counts.tsv", "/archive/")` kept only the last file.
- **Cause:** Nothing compared the targets.
- **Fix:** All renames are planned first, and a repeated target raises `FileExistsError`.
- **Test:** `test_python.py::test_fsspec_mv_refuses_sources_with_one_target`.
- **Cost:** None.
