# On a server with a slow clock, a flush replaced a later explicit `mtime`

Status: fixed

A tester model found it. One mount wrote to a file, another called `utime` 0.1 s later, and the first closed the file. The files on a
server whose clock was 2 s behind lost the explicit time.

**Cause.** The [check for this order](flush-replaces-explicit-mtime.md) compared the server's own wall clock with the time of the
write, which is from a hybrid clock.

**Fix.** Both times are from hybrid clocks. The comparison with the write's age allows for the lower rate of a clock that leads, so
that a later write still replaces the time.

**Tests.** `FileTimeTest.ExplicitTimeIsOrderedWithABufferedWriteDespiteSkew` and `WriterThatHasNotObservedALeadReplacesAnExplicitTime`.

**Cost.** Not measured.
