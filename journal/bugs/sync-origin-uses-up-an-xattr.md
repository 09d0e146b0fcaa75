# A directory with 256 extended attributes failed its import as if the cluster were full

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The import ended with `ENOSPC`. Each imported directory could have only 255 attributes.
- **Cause:** [The hidden record of its source](sync-misses-exchanged-directories.md) counted toward the limit.
- **Fix:** The server does not count it. The limit exists for the size of the listing, which omits it.
- **Test:** `test_sync.py::test_imported_directory_has_the_usual_limit_of_xattrs`.
