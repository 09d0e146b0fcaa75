# The first start after the upgrade from 0.1.0 needs free space
Status: fixed

- **Found by:** a tester model.
- **Symptom:** On a disk without a free block, the server exits with `cannot write .../identity.new: No space left on device`. The data is
  unchanged. Release 0.1.0 does not start there either.
- **Cause:** The upgrade replaces the identity file, and each database writes a new manifest. Format 1 has no `RESERVE` file to free.
- **Fix:** If the new identity does not fit, the server scans the log, deletes one segment that recovery does not need, and tries again. The upgrade from 0.3.0 writes that file too.
- **Cost:** A second scan of the log, only on a full disk. A log without a spare segment still needs one free block.
- **Test:** `test_upgrade_limits.py::test_upgrade_starts_without_any_free_space`, from formats 1 and 3.
