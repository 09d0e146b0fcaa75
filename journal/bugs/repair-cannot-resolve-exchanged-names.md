# The repair of names could not undo an exchange
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Two hard links exchanged their names, and an accepted data loss removed the renames from both homes. `fsck
  --repair-names` restored neither, and a rename of either entry timed out.
- **Cause:** Each restore found the other file's surplus entry under its name.
- **Fix:** if a name cannot be restored, the home replaces it in the name set by the file's surplus entry. That completes the rename in one
  transaction. Removing one surplus entry first was rejected: an interrupted repair would leave that file without a path.
- **Test:** `test_name_repair_limits.py::test_lost_exchanges_of_names_are_repaired`, and `NameRepairTest.LostExchangesAreRepaired`.
- **Cost:** a name that another file has taken no longer waits for the operator. Without a surplus entry, it moves to `/lost+found`.
