# `BLOB_DAMAGED` stays after the file was deleted and restored

Status: fixed

A tester model found it. The code, and the critical alert `HlfsBlobDamaged`, remained until a restart or the next scrub pass.

**Cause.** The sweep kept only a count of lost blobs for each partition, and deleting a row starts no sweep.

**Fix.** It keeps their names, and at each tick looks up the rows of up to 16 of them.

**Test.** `test_damage_reports.py::test_lost_blob_is_reported_until_its_file_is_deleted`.

**Cost.** One set element in memory for each lost blob. Not measured.
