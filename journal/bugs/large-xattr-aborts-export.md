# One large extended attribute aborted an export

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Each export to ext4 stopped at that file.
- **Cause:** `ENOSPC` of `setxattr` was taken for a full target.
- **Fix:** It fails only that attribute. The file is copied without it, and reported.
- **Test:** `test_export_targets.py::test_large_attribute_fails_only_itself`.
- **Cost:** None.
