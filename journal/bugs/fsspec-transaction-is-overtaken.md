# fsspec calls overtake a transaction's write by another path
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a write in a transaction, `chmod` was lost at the commit, and `mv` or `copy` through a symlink published the old
  content.
- **Cause:** The transaction compared path strings, and resolved only the final symlinks of the written path. `chmod`, `symlink` and the
  target of `link` were not checked.
- **Fix:** Both paths are resolved component by component, and the entries that they reach are compared. All of these calls are checked.
- **Test:** `test_python_transactions.py`.
- **Cost:** One `lstat` for each component of a path in a transaction (not measured). `chmod` of an uncommitted file raises `ValueError`.
