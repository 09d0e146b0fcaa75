# An export missed a loop that began with a relative symlink

Status: fixed

- **Found by:** a tester model that reviewed the [check for loops](sync-replaces-symlink-with-loop.md).
- **Symptom:** The source had `latest -> alias` and `alias -> TARGET/latest`. An export to a local disk replaced the target's `latest` with a loop. With `--delete` it then removed the former referent, and exited with 0.
- **Cause:** The check followed a relative symlink of the cluster only if the target was on a mount of that cluster. But it can lead to an absolute one.
- **Fix:** The check follows relative symlinks in each export.
- **Test:** `test_sync_removals.py::test_sync_finds_a_loop_through_another_symlink_of_the_source`.
- **Cost:** One lookup for each changed relative symlink of an export, and one for each further relative symlink behind it.
