# A write decreased `mtime` after a clock correction and a restart

Status: fixed

A tester model found it. A file was written while the servers' clocks were 60 s ahead. After a correction and a restart of all
servers, three appends got the times +1.0, +0.18 and +0.38 s, and a rewrite kept the whole second that `rsync` compares.

**Cause.** The [fix for fast clocks](fast-clock-stops-mtime.md) added a second to the `mtime` of such a file, but only 1 ns to
its `ctime`. The next write started from the lower of the two.

**Fix.** A write raises `ctime` to at least the new `mtime`, and the shard's clock observes it.

**Test.** `FileTimeTest.TimesOfAFileIncreaseAfterACorrectionAndARestart`.

**Cost.** The clocks lead by one more second after such a restart. Speed was not measured.
