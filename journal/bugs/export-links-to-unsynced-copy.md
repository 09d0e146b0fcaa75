# An export replaced durable files with links to a volatile copy

Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a power loss on XFS, all names of a reference were empty.
- **Cause:** The copy under a new name had no `fsync`, and links to it were renamed over the old names.
- **Fix:** [Every copy is durable before it has a name](export-keeps-zeros-after-power-loss.md).
- **Test:** `test_export_targets.py::test_power_loss_during_an_export_leaves_whole_files`. It turns off `auto_da_alloc`, with which ext4 hid this bug; 0.3.0 then lost the reference in 5 of 5 runs of `get`.
- **Cost:** That of the other fix.
