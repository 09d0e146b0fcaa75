# With blob directories, a rebuild filled the data directory
Status: fixed

A tester model lost a server with many small files. Each destination downloaded rows up to its reserve, discarded them, and began again.

**Cause.** `SpaceBudget` and the precopy knew only the space of the blob directories.

**Fix.** Replicas report the size of their rows, which must fit in the destination's data directory.

**Test.** `test_rebuild_waits_for_space_in_the_data_directory`. **Cost.** One field of the status.
