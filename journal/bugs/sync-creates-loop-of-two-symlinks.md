# `sync` created a loop of two symlinks, and then deleted the files behind them

Status: fixed

- **Found by:** a tester model that reviewed the [check for loops](sync-replaces-symlink-with-loop.md).
- **Symptom:** The target's `latest` and `alias` lead to `runs/1`, which the source lacks. In the source, each has become a symlink to the other's copy. The sync replaces both, `--delete` removes `runs`, and the exit status is 0.
- **Cause:** Each symlink was checked alone, against the target as it was. Both checks passed before either replacement, and the scan before the deletions took the loop for a dangling symlink.
- **Fix:** A run records which symlinks of the target each updated symlink leads through, and refuses the update that would close a cycle.
- **Rejected:** Keeping each symlink through which another one leads would prevent the plain update of `latest`.
- **Limit:** Concurrent parts (`--part`) do not share that record. From the code, the check also follows no absolute symlink in the middle of a relative one of the cluster.
- **Test:** `test_sync_removals.py::test_sync_keeps_the_referent_of_symlinks_that_lead_to_each_others_copies`.
