# fsspec's recursive `copy` can miss an entry that is renamed within its source

Status: open

- **Found by:** a tester model (cases 1 to 3), and a developer model in a review of the [earlier fix](bug-fsspec-copy-skips-renamed-directory.md).
- **Symptom:** The copy succeeds, and has the entry under neither name (116 of 120 files in the tester's runs), if meanwhile:
  1. a match of a pattern is renamed before its own listing;
  2. a subdirectory is moved from one match of a pattern to another;
  3. a subdirectory is renamed, and renamed back before the end of the copy;
  4. a regular file is renamed;
  5. an entry is moved from a directory that is not yet listed to one that is. `get` and `put` list in the same way.
- **Cause:** A recursive `copy` takes a missing source as removed, unless `check_removed` finds its directory under another name. In case 1 the match has no
  `ListedDirectory` of its own. In case 2 only the former match is searched. In case 3 the path is a directory again. In case 4 no inode number is
  kept. In case 5 the entry is in no listing, because a listing of a tree is no snapshot.
- **Attempts:** The earlier fix covers only a listed subdirectory that keeps its new name. No further one was tried, because several fixes of this code
  caused regressions. `on_error="raise"` reports cases 1 to 4, but also each removed file.
- **Test:** `test_copy_known_issues.py::test_fsspec_copy_has_each_renamed_entry_or_raises`, an expected failure.
