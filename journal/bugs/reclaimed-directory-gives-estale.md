# A call below a reclaimed directory gives `ESTALE`
Status: fixed

- **Found by:** CI, once, in the history check of `test_paused_mount_misses_layout_changes_and_lease_recalls`. That history was not
  kept; the test below gives the same error for the same call after the same fault.
- **Symptom:** A process holds a directory, and another mount removes it while the first mount is paused for over 10 s. A create or
  lookup in it then gave `ESTALE` instead of `ENOENT`.
- **Cause:** The servers reclaim the inode, and the `GETATTR` of the kernel's search check passed that error on.
- **Fix:** A search check of a reclaimed directory fails with `ENOENT`. Calls on the directory itself remain part of [the expiry of
  unlinked files](unlinked-open-file-expires.md).
- **Test:** `test_mount_held_inodes.py::test_directory_that_was_reclaimed_during_a_pause_has_no_names`.
- **Cost:** None.
