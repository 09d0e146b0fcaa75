# After a sparse restore, a full disk stopped the server
Status: fixed

A tester model copied a data directory with `cp --sparse=always`, and then filled the disk. A log write failed with `ENOSPC`, which is fatal.

**Cause.** Only a new segment had its blocks allocated. **Fix.** Each segment is allocated when it is opened, if the disk still has that space.

**Test.** `test_server_allocates_the_holes_of_restored_log_segments`. **Cost.** One `fallocate` for each segment at a start.
