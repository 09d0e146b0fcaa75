# fsspec's recursive `get` mixes two versions of a replaced directory

Status: open

- **Found by:** a tester model.
- **Symptom:** The source, a symlink to a directory, was replaced by a rename during `get(recursive=True)`. The call succeeded, and the target had
  3 or 4 old files and 496 or 497 new ones, in 3 of 3 runs.
- **Cause:** `get` lists the source once, and then resolves each child's path from the root. The [fix of `hlfs get -r`](bug-copy-mixes-directory-versions.md)
  does not cover fsspec.
- **Attempts:** No fix was attempted, for lack of time.
- **Test:** `test_copy_limits.py::test_fsspec_get_of_a_replaced_directory_has_one_version`, an expected failure.
