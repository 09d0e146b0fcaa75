# A slow flush replaces the `mtime` that another mount set directly after the write
Status: fixed

A model found it in a comparison of the documents with the known issues. One mount wrote, another one called `utime`, and the first closed the file.
The explicit time stayed in 60 of 60 trials with 1 byte, in 1 of 60 with 1 MiB, and in none with 3 MiB.

**Cause.** The [earlier fix](flush-replaces-explicit-mtime.md) subtracts the write's age from the home's current time. The transfer makes the write look later by its duration.

**Fix.** If the write's timestamp precedes the explicit time but its age does not prove that order, the home asks the writer for the
current age, up to 8 times within 0.5 s. That bound survives stopped clocks, and its error is the transit time of the fastest reply.
Calls that are closer than that still count as concurrent, and [the write then sets the time](distant-flush-replaces-explicit-mtime.md). Only a round trip in each `write` could order them.

With `utime` directly after the `write`, the explicit time stayed in 100 of 100 trials each with 1, 3 and 9 MiB; before the fix, in 2, 0 and 0.
In the opposite order, the write replaced the time in every trial.

**Rejected, not built.** Comparing the write's own timestamp. That is only a lower bound, so after a delayed reply or a stopped clock a
later write would leave the explicit time, and `rsync` would skip a changed file.

**Tests.** `test_mount_foreign_changes.py::test_slow_flush_keeps_a_later_mtime_of_another_mount` and `WriteAgeTest.SlowFlushKeepsALaterExplicitTime`.

**Cost.** One new RPC method, which only such a write uses. Its latency was not measured.
