# Shards created after a restore repeat abandoned file ids

Status: fixed

Found by a tester model. Servers joined after a backup, and again after its restore. 33 of 400 new files had the id of an abandoned one.

**Cause.** The new shards got the abandoned shard ids, and started at term 1.

**Fix.** Once the map lists an abandoned history, a group starts at the term of the wall clock's milliseconds.

**Test.** `test_incomplete_copies.py::test_shards_that_are_created_after_a_restore_repeat_no_file_id`.

**Cost.** None.
