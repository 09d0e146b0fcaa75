# `sync` changed a file outside its target if a new hard link changed an entry's type
Status: fixed

- **Found by:** a tester model. 0.3.0 does not have it.
- **Symptom:** An export is duplicated with `cp -al`. In the source, a new link of a file replaces a directory, and the file gets another mode. `sync --delete` exited with 0, and the duplicate had that mode too.
- **Cause:** The first pass defers a name that changes its type, and everything below it. It took the source file's uncounted names for names outside the source, and so updated the shared copy in place.
  A name that failed, as without `--delete`, had the same effect.
- **Fix:** If a pass has deferred any path, it leaves such a file to the second one. After a failure, it reports the file instead of updating it.
- **Cost:** Such a file is compared in both passes.
- **Test:** `test_sync_comparison.py::test_sync_changes_no_outside_file_if_a_new_link_changes_a_type`.
