# `sync` gave a private file the mode and owner of a former link

Status: fixed

- **Found by:** a tester model.
- **Symptom:** An unchanged file of mode 600 got mode 664 and another owner.
- **Cause:** Equal link counts were taken for equal names.
- **Fix:** A target is updated in place only if all its names belong to that source file, and two source files never keep one target.
- **Test:** `test_sync_comparison.py::test_sync_gives_no_file_the_metadata_of_a_former_link`, `test_sync_comparison.py::test_sync_updates_a_linked_file_in_place_only_if_it_has_no_other_name`, `test_sync_model.py`.
- **Failed attempts:** Copying in every other case split a reference whose runs were synced one by one after a `chmod`. If both files have names outside their trees, the link now stays, and only an update that grants nothing is made (`test_sync_keeps_a_link_that_leaves_both_trees`).
- **Cost:** Such a file is copied again, or its difference is reported.
