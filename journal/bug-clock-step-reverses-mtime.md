# Directly after a clock step, a later write gets an earlier `mtime`

Status: open

A tester model noted that the [fix for skewed servers](bug-skew-reverses-mtime.md) leaves this case. It needs two clients that write
different files on different shards.

**Cause.** Each server polls the wall clock of shard 0's leader about once per second. After that clock steps or its server changes, some
shards have the new time before others. A server with a wrong clock also knows the time only to within a round trip.

**Fix.** None attempted. Every write would have to get its time from one sequencer.

**Test.** `test_wall_clock_step.py`, an expected failure.
