# A new symlink closed a loop, and `sync --delete` removed the former referent

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The target has `latest -> runs/1`. The source lacks `runs`, and has `new -> TARGET/latest` and `latest -> TARGET/new`. 16 of 40 exports deleted `runs/1` and exited with 0.
- **Cause:** The check for loops saw a dangling symlink before `new` existed. The later scan took `ELOOP` for a dangling one too.
- **Fix:** A loop through a symlink of the target prevents all deletions, however it arose. The loop itself can still arise.
- **Test:** `test_sync_removals.py::test_sync_deletes_nothing_behind_a_loop_of_symlinks_in_its_target`.
