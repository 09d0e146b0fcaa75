# The repair of names cannot undo an exchange
Status: open

- **Found by:** a tester model.
- **Symptom:** Two hard links exchanged their names, and an accepted data loss removed the renames from both homes. `fsck
  --repair-names` restored neither, and a rename of either entry timed out.
- **Cause:** Each restore finds the other file's surplus entry under its name.
- **Test:** `test_name_repair_limits.py::test_lost_exchanges_of_names_are_repaired`, an expected failure.
- **Attempts:** None.
