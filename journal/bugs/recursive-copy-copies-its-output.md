# `put -r` and `get -r` kept copying their own output

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs put -r MOUNT/run /run/backups` had made at least 30 nested copies when it was killed after 15 s.
- **Cause:** The copy did not recognize its target among the directories of its source.
- **Fix:** Like GNU cp, it reports an error for that directory and copies the rest. The comparison is [that of files](copy-replaces-its-source.md).
- **Test:** `test_commands_through_mount.py::test_recursive_copy_does_not_copy_its_own_output`.
- **Cost:** One more `stat` for each directory on the command line.
- **Failed attempts:** None.
