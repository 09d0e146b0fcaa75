# All parts of a sync succeeded, but files were missing

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A quarter of the files that were renamed or replaced between two parts had no name in the target.
- **Cause:** Each part checked the source only for its own duration.
- **Fix:** The parts record the hash of their listings in the target. The last one compares them, and only it deletes; see [the design](../sync-decisions.md).
- **Test:** `test_sync_removals.py::test_parts_of_different_sources_fail_and_delete_nothing`.
- **Failed attempts:** The first version missed a change after a part with nothing to do, and never deleted on a full target (`test_sync_frees_a_full_target_for_its_repetition`).
- **Cost:** Deletions use one machine. An unfinished set of parts leaves empty hidden files.
