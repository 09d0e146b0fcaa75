# A slow flush replaces the `mtime` that another mount set directly after the write
Status: open

A model found it in a comparison of the documents with the known issues. One mount wrote, another one called `utime`, and the first closed the file.
The explicit time stayed in 60 of 60 trials with 1 byte, in 1 of 60 with 1 MiB, and in none with 3 MiB.

**Cause.** The [earlier fix](bug-flush-replaces-explicit-mtime.md) subtracts the write's age from the home's current time. The transfer makes the write look later by its duration.

**Rejected, not built.** Comparing the write's own timestamp would pass this test. But that is only a lower bound, so after a delayed reply or a stopped clock a
later write would leave the explicit time, and `rsync` would skip a changed file. The present error only causes a needless copy.
An upper bound that survives stopped clocks takes a round trip between each write and its flush.

**Test.** `test_mount_foreign_changes.py::test_large_flush_keeps_an_mtime_that_directly_follows_the_write`.
