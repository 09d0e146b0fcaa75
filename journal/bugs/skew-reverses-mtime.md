# With skewed servers, a later write got an earlier mtime

Status: fixed

A tester model found it. With one server 30 s ahead, another client's later write on another server was 27 s older. The tester's
scripts, which use mounts, later passed without a fix. With two library clients, the later write was still 27 s older, and with
the fix it is 3 s newer.

**Cause.** Each server used its own wall clock, and two clients that are ordered outside the file system exchange no timestamp.

**Fix.** Servers poll the wall clock of shard 0's leader, and extrapolate it with their monotonic clocks. Unrelated writes can
still be reversed within a round trip; without a central sequencer, that cannot be avoided.
[Steps of that clock](clock-step-reverses-mtime.md) have their own fix.

**Test.** `FileTimeTest.UnrelatedWritersGetOrderedTimesDespiteSkew`, `TimesStayOrderedAfterTheFastServerFails`.

**Cost.** About one request per second from each partition of a server; the interval grows above 200 shards. Speed not measured.
