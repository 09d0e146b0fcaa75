# fsspec's recursive `copy` raises `EBUSY` for a new hard link or a finished temporary file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A copy failed with `EBUSY` if a listed hard link was removed and the file was linked elsewhere in the source, or if `out.tmp` was renamed to `out`.
- **Cause:** An [earlier fix](fsspec-copy-misses-renamed-entry.md) raised for each new name of a skipped inode.
- **Fix:** The file is copied under its new name, in up to three more passes. Its target follows from that of its nearest listed ancestor. `EBUSY` remains for a
  directory, for a name whose target would be outside the copy or is already written, and after the last pass. It is not raised for a new name of a symlink or
  of a file with several links.
- **Limit:** These passes open a file by its path, and do not detect a replaced directory.
- **Tests:** `test_copy_known_issues.py::test_fsspec_copy_has_a_file_under_its_new_name`, `test_fsspec_copy_reports_a_file_that_is_renamed_in_each_pass` and
  `test_fsspec_copy_reports_a_new_name_without_a_target`, with fsspec 2022.11 only.
- **Cost:** One more listing after each pass that skips a file.
