# A link that was repeated after an accepted data loss was counted twice
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A recovery lost the entry of a hard link, and a client linked that name again before the repair. The file then had a
  link count of 3 with two names, and `fsck --repair-names` refused all repairs.
- **Cause:** `add_name` incremented the count although the home still had that name's row. A rename to such a name did the same.
- **Fix:** it counts only a new row. Every removal already verifies its row when it is prepared.
- **Test:** `test_name_repair_limits.py::test_repeated_link_keeps_the_link_count`.
- **Cost:** a link or a rename reads one more row on the file's home. The time was not measured.
