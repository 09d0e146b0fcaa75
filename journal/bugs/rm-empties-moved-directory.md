# `hlfs rm -r` empties directories that have left the tree
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** A run that was renamed out of the tree during the removal lost all its files, with exit status 0. `Client.rmtree` and
  fsspec's `rm` share the code.
- **Cause:** The removal descended by the ids of a listing snapshot of any age.
- **Fix:** Each unlink first resolves the names of its directories up to the removal's root, from leases that the unlink itself
  confirms, and compares their ids. It thus behaves like an unlink by path. Unlinks that are in flight at the rename, at most 1,025,
  can still take effect.
- **Test:** `test_file_commands_races.py::test_recursive_removal_spares_directories_that_left_the_tree`.
- **Cost:** One lease for each directory, and one lease check for each name and ancestor. Not measured by itself.
