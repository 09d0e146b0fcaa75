# The first start after the upgrade from 0.1.0 needs free space
Status: open

- **Found by:** a tester model.
- **Symptom:** On a disk without a free block, the server exits with `cannot write .../identity.new: No space left on device`. The data is
  unchanged. Release 0.1.0 does not start there either.
- **Cause:** The upgrade replaces the identity file, and each database writes a new manifest. Format 1 has no `RESERVE` file to free.
- **Test:** `test_upgrade_limits.py::test_upgrade_starts_without_any_free_space`, an expected failure.
- **Attempts:** None was built. A spare log segment could supply the space, but the log is opened only after the version is raised.
