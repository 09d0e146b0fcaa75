# An interrupted `snapshot restore` left its hidden tree

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** After Ctrl-C at 150,000 of 200,000 files, 118,058 stayed under the temporary name.
- **Cause.** The command ended 2 s after the signal, whatever it was doing.
- **Fix.** It ends only after 2 s in which no name was copied or removed.
  A comparison with a rewritten live file checks for the signal at each block; a second tester model found that it did not.
- **Test.** `test_snapshot_restore.py::test_interrupted_restore_removes_its_tree_however_long_that_takes`.
