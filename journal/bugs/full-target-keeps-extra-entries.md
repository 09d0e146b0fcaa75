# No repetition of `sync --delete` frees a full target
Status: fixed

- **Found by:** a tester model. Release 0.3.0 has it too.
- **Symptom:** A target of 100 MiB has an extra file of 99 MiB in one of 30,000 directories, and the source a new one of 2 MiB. Each of eight runs fails for lack of space.
- **Cause:** A full target stopped the walk, so only the extra entries that it had reached were deleted.
- **Fix:** The command then walks both trees again without copying, and lists the source once more. As in a complete run, it deletes nothing if a directory of the source
  has changed or cannot be listed. The second run now succeeds.
- **Cost:** Up to two more listings of the source and one of the target, in a run that fails. That walk does not remove an entry that changes its type.
- **Test:** `test_sync_removals.py::test_sync_frees_the_space_of_each_directory_of_a_full_target`.

**Regression of the fix.** A tester model found that the second walk released the first one's root while the run no longer counted as stopped. That recorded the root as finished, so the next import skipped
two exchanged files of equal size and `mtime`. The root is now released before. `test_sync_full_cluster.py` failed without that.
