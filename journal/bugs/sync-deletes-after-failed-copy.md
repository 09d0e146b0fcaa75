# `sync --delete` removed the only copy of a renamed file whose new copy was not made

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A directory was renamed, and its blob was damaged. The export failed to copy it, and deleted the mirror's old name, which was the last intact copy.
  A rename during the run left neither name. After `mv run run.v1; ln -s run.v1 run`, an interrupted mirror had 182 to 280 of 1,501 files.
- **Cause:** The [earlier fix](sync-deletes-before-it-copies.md) ordered the removals after the copies, but ignored their result without `--part`. An entry that changes its type was still removed during the walk.
- **Fix:** Each error prevents all deletions, except a full target and errors of steps that copy no content. So does a change of the source. A change of type waits for a second pass.
- **Rejected:** Deferring only those names within one pass would split their groups of hard links. Renaming the old entry aside would leave it behind when another part deletes.
- **Follow-up:** The second pass first reported no ACL, not even of the entries that only it visits. A second tester model found that.
- **Cost:** A mirror of a source that always changes, or that has an unreadable file, deletes nothing. A change of type costs a second comparison of both trees.
- **Limit:** A file that has moved into the directory that replaces it is copied after that replacement. A part does not wait for the copies of the other parts before its second pass.
- **Tests:** `test_sync_removals.py::test_sync_deletes_nothing_after_a_failed_copy`, `test_sync_deletes_nothing_after_a_rename_in_its_source`, `test_sync_replaces_the_old_name_with_a_symlink_after_its_copy` and `test_sync_replaces_a_file_with_a_directory_after_its_copy`.
