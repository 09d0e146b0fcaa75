# fsspec's recursive `copy` skips a subdirectory that is renamed meanwhile

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** The copy succeeded, and had the remaining files of that subdirectory under neither name. `get` and `put` raise `FileNotFoundError`.
- **Cause:** A recursive `copy` ignores a missing source, which it takes as removed.
- **Fix:** If it has skipped a directory, it lists the source again at its end, and raises `EBUSY` if that directory is still in it.
- **Remainder:** [Other renames within the source](fsspec-copy-misses-renamed-entry.md) were still missed. A directory that has left the source is no longer
  part of it, and counts as removed.
- **Test:** `test_copy_limits.py::test_fsspec_copy_reports_a_renamed_subdirectory`.
- **Cost:** A second listing, only after a skipped directory.
