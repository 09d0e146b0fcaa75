# `put -r` and `get -r` refuse some valid replacements of a file by a symlink

Status: fixed

- **Found by:** a tester model, as a regression of [a fix](symlink-replaces-its-target.md). That fix stays, because its bug lost data.
- **Symptom:** The command exits with 1 and keeps the file in these cases:
  - A file and an absolute symlink to it through a mount exchange names. A second call succeeds.
  - The symlink names a copy in another cluster or file system whose directory has the same inode number.
  - The symlink is a loop at its source, but would not be at its target.
- **Cause:** The check of the source is final, compares only inode numbers, and takes each loop for one that the copy has closed.
- **Failed attempts:** A repetition at the end of the copy lost files whose symlinks had been redirected. A comparison of change times missed files that were being linked.
- **Test:** `test_symlink_replacement.py::test_put_exchanges_the_names_of_a_file_and_its_absolute_symlink`, an expected failure.
- **Later fix:** [No symlink replaces a regular file](../one-copy-implementation.md#symlinks-that-replace-files) without `--force`, and nothing is resolved. With that option, these copies succeed at the first call.
