# fsspec's recursive `copy` can miss an entry that is renamed within its source

Status: fixed

- **Found by:** a tester model (cases 1 to 3), and a developer model in a review of the [earlier fix](fsspec-copy-skips-renamed-directory.md).
- **Symptom:** The copy succeeds, and has the entry under neither name (116 of 120 files in the tester's runs), if meanwhile:
  1. a match of a pattern is renamed before its own listing;
  2. a subdirectory is moved from one match of a pattern to another;
  3. a subdirectory is renamed, and renamed back before the end of the copy;
  4. a regular file is renamed;
  5. an entry is moved from a directory that is not yet listed to one that is. `get` and `put` list in the same way.
- **Cause:** In cases 1 to 4, a recursive `copy` took a missing source as removed, unless `check_removed` found its directory under another name. In case 1 the
  match has no `ListedDirectory` of its own. In case 2 only the former match is searched. In case 3 the path is a directory again. In case 4 no inode number was
  kept. In case 5 the entry is in no listing, because a listing of a tree is no snapshot. Nor is the content of a directory that has another name only
  during its own listing.
- **Fix of cases 1 to 4:** Each listed entry keeps its inode number. A `copy` that has skipped one lists its source again at its end.
  If that number is at a path that it has not copied, it [copies that file](fsspec-copy-raises-false-ebusy.md) or raises `EBUSY`.
- **Cost:** A second listing, only after a skipped entry.
- **Remainder:** Case 5 is open. A comparison with a second listing was rejected without a trial: it cannot distinguish a moved entry from a new one, so each
  copy of a growing tree would fail. A renamed symlink or file with several links is also omitted if it cannot be copied under its new name, because it
  looks like a new link (`test_fsspec_copy_reports_a_new_name_without_a_target`, an expected failure).
- **Tests:** `test_copy_known_issues.py::test_fsspec_copy_has_each_renamed_entry_or_raises`, whose case `during_listing` is an expected failure, and
  `test_fsspec_copy_skips_a_file_that_left_its_source`.
- **Later fix:** [One implementation](../one-copy-implementation.md) lists changed directories again, for the commands too. `test_fsspec_copy_has_each_renamed_entry` covers the three directions.
