# After a power loss, a repeated export kept files of zeros

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Up to 41 of 1,000 files, and every sparse one, had the right size and time but only zeros, and the repetition exited with 0.
- **Cause:** A new file got its name and `mtime` without `fsync`, and ext4 commits those before the data.
- **Fix:** Each local copy gets its metadata and an `fsync` through its descriptor before its rename. `get` and fsspec then flush each directory, and `sync` the file system.
- **Test:** `test_export_targets.py::test_power_loss_during_an_export_leaves_whole_files`, `test_export_targets.py::test_successful_export_survives_a_power_loss`, `test_export_targets.py::test_single_file_survives_a_power_loss`.
- **Cost:** Exports of small files take 1.2 to 2 times as long; see [the design](../sync-decisions.md).
