# A full cluster refuses writes in new directories during its growth

Status: open

**Found by** a tester model.

**Symptom.** After three servers have joined nine full ones, 55 of 100 files in new directories get `ENOSPC` while the new disks are 20% full.

**Cause.** Presumably the shard of a new directory or file is chosen without regard to free space, and the old shards stay full until their files have moved.
This is not confirmed in the code.

**Proposed fix.** Create a directory or a file's content on another shard while the chosen one is full.

**Test.** `test_commands_beside_writes.py::test_new_directories_use_the_space_of_servers_that_join_a_full_cluster`.
