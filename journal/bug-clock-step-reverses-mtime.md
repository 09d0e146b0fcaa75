# Directly after a clock step, a later write gets an earlier `mtime`

Status: open

A tester model noted that the [fix for skewed servers](bug-skew-reverses-mtime.md) leaves this case. It needs two clients that write
different files on different shards.

**Cause.** Each server polls the wall clock of shard 0's leader about once per second. After that clock steps or its server changes, some
shards have the new time before others. A server with a wrong clock also knows the time only to within a round trip.

**Attempt that failed.** A build in which each poll moves a server's time forward by at most 0.5 ms failed the test's other assertion: file times had advanced
by 6 s although the clocks had stepped by 30 s. They would lag for 17 hours, during which `make` takes new files for older than local ones.
A larger limit reverses writes that are closer than that limit.

**Why it is open.** Two unrelated writers exchange no message, so their order survives a step only if all servers, and all clients that buffer a write,
adopt it at one instant. One that cannot be reached would have to refuse writes. The alternative is a request to one sequencer in every `write` call.
Announcing the step some polls ahead would shorten the window to a round trip for reachable machines. That was not built: it would delay the correction after a pause of the reference machine too.
It would also have to reach each client with an open file, which stamps its buffered writes itself and renews only every 2 s.

**Test.** `test_wall_clock_step.py`, an expected failure.
