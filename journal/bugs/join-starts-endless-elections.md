# A join under heavy load starts elections that never end

Status: fixed

**Found by** a developer model, in a growth from 750 to 1,000 servers at 100,000 operations per second.

**Cause.** By reading: handoffs, probes for leaders and queries of transactions each sent more messages as the latency rose.

**Fix.** All three are bounded; see [scale.md](../scale.md). **The original configuration has not been run again.** Two later growths to 1,000 servers, with
other loads, had [extra elections](cpu-starvation-causes-elections.md) that ended by themselves.

**Test.** `OverloadTest` and `LeaderTrackerTest` check the bounds. `test_cpu_starvation.py::test_elections_end_after_a_join_of_starved_servers` stalls
three of eight real servers at a time during a join under load. It is too small to show the original collapse.

**Cost.** Slower handoffs. Not measured alone.
