# A copy or a transaction loses properties of its target

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `get` replaced a file without `fsync`. A transaction and `put -` dropped the extended attributes. `put -r` cleared an inherited setgid bit.
- **Cause:** The temporary file got only the mode and the owner, and a directory's final mode was the source's.
- **Fix:** A local file is synchronized if its target exists. New content keeps the extended attributes, and a directory its setgid bit.
- **Tests:** `test_copy_permissions.py`.
