# Copies went into a directory that was still public

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Another user read the new files of a directory whose source had mode 700, also after an interruption.
- **Cause:** An existing directory got its metadata after its files.
- **Fix:** `sync`, `put` and `get` first give it the new owner and the permissions that both modes have.
- **Test:** `test_export_targets.py::test_sync_restricts_a_directory_before_it_copies_into_it`, `test_export_targets.py::test_get_restricts_a_directory_before_it_copies_into_it`.
- **Cost:** One more request for such a directory.
