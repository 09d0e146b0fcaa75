# A copy beside a rename into place mixes two files
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `hlfs get` succeeded with the new content cut or padded to the old size, or gave all hard links of the old file the new
  file's content.
- **Cause:** The path was resolved once for the attributes and again for the content.
- **Fix:** `FileTree::open_entry` returns the attributes and the handle of one file. A source that shrinks is no longer padded. A local
  file's identity includes its birth time, because inode numbers are reused.
- **Test:** `test_file_commands_races.py::test_get_beside_a_rename_into_place_copies_one_version` and
  `test_get_beside_a_rename_into_place_keeps_the_content_of_other_links`.
- **Cost:** Up to two more `stat` calls on the target for each hard link. Not measured.
