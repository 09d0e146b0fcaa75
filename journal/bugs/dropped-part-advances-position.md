# The dropped part of a killed writer leaves a gap
Status: fixed

- **Found by:** a tester model, checking [another fix](small-overwrite-is-torn.md).
- **Symptom:** A parent continued on the descriptor of a killed child, and the synced file had up to a page of zeros before its data.
- **Cause:** The mount dropped the first part of an unfinished `write`, which the kernel had added to the shared position.
- **Fix:** Only the parts of a call with an explicit offset are dropped.
- **Test:** `test_mount_shared_position.py`.
- **Cost:** A killed `write` can [leave a prefix](mount-write-is-divided.md) again.
