# An fsspec transaction makes a private file readable
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Overwriting a file in a transaction changed mode 600 to 644. It also reset the owner, and replaced a symlink instead of its target.
- **Cause:** The temporary file was created like a new file, beside the name as given.
- **Fix:** Final symlinks are resolved, and the temporary file has the replaced file's permission bits and owner before its first write.
- **Test:** `test_python_copies.py::test_transaction_keeps_the_mode_the_owner_and_a_symlink`.
- **Cost:** An `lstat` for each file and a `chown` for each replaced one; not measured.
