# A long listing shows neither name of a renamed file
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `ls -l`, `ls --json`, `listdir_stat` and fsspec's `find` and `glob` were empty in up to half of the calls beside a
  rename loop.
- **Cause:** Each name of the snapshot was looked up again, and dropped if it was gone.
- **Fix:** The attributes are read by the snapshot's file ids. If a file has been deleted, the listing is repeated, and only new files
  are asked for.
- **Rejected:** A lookup by name for a deleted file: beside a rename into place it shows one file under both names.
- **Test:** `test_file_commands_races.py::test_long_listing_has_one_name_of_a_renamed_file`;
  `test_long_listing_has_each_file_once_beside_a_rename_into_place` guards against the rejected fix.
- **Cost:** After 100 attempts that each lost a file, the call fails with `ESTALE`.
- **Mistake in the first fix:** a tester model saw listed names with link count 0. The count is now at least the file's number of names
  in the snapshot.
