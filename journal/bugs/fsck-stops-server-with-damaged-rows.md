# fsck ended a server whose rows were damaged
Status: fixed

Found while testing [another fix](compaction-of-damaged-rows-stops-servers.md). The leader exited.

**Cause.** fsck scanned the rows before it verified them, and the read of a damaged block ends the process.

**Fix.** `--verify-content` verifies first, skips damaged followers, and waits for another leader. A server refuses the scan of rows that it knows
to be damaged. Without that option, fsck can still be the first to read an unknown damaged block, like any client.

**Test.** `test_known_row_damage.py::test_fsck_of_damaged_rows_stops_no_server`.

**Cost.** A repeated attempt of fsck verifies the table files again; not measured.
