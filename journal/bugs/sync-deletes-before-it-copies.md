# `sync --delete` removed the old name of a tree before its new copy existed

Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a rename in the source, an interruption left a mirror with neither name.
- **Cause:** Removals were jobs of the walk, and ran first.
- **Fix:** They run after all copies and a `syncfs`, or when the target is full.
- **Test:** `test_sync_removals.py::test_sync_deletes_the_old_name_of_a_tree_after_its_copy`.
- **Cost:** The target holds both versions meanwhile. If they do not fit, the command must be repeated once.
