# fsspec's recursive copies drop symlinks
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A recursive `copy`, `get` or `put` turned a symlink to a directory into an empty directory. `copy` omitted a dangling one without an error.
- **Cause:** The listing does not follow symlinks, but the copy of each name did.
- **Fix:** Such a name is copied as a symlink. A later copy could write through it, out of the target tree, so it raises `FileExistsError` instead.
- **Test:** `test_python_copies.py`.
- **Cost:** Two more `lstat` calls for each name; not measured.
