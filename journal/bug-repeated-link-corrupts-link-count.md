# A link that is repeated after an accepted data loss is counted twice
Status: open

- **Found by:** a tester model.
- **Symptom:** A recovery lost the entry of a hard link, and a client linked that name again before the repair. The file then had a
  link count of 3 with two names, and `fsck --repair-names` refused all repairs.
- **Cause:** `add_name` increments the count although the home still has that name's row.
- **Test:** `test_name_repair_limits.py::test_repeated_link_keeps_the_link_count`, an expected failure.
- **Attempts:** None. Left to try: count only a new row.
