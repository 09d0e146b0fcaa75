# `fsck --verify-content` skips the map group

Status: fixed

A tester model flipped a bit in a table file of the map group, and fsck reported nothing.

**Cause.** fsck listed only the shards of the map.

**Fix.** It verifies the table files of the map group too.

**Test.** `test_damage_reports.py::test_fsck_verifies_the_rows_of_the_map_group`.

**Cost.** `--verify-content` also needs a leader of the map group, and an answer from each of its members.
