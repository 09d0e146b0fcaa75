# Servers without processor time elect new leaders

Status: fixed

**Found by** a developer model, at a load average of 180 on 32 cores ([flow-control.md](../flow-control.md)), and in a growth to 1,000 servers.

**Effect.** Calls wait for the elections, and uploads in progress are sent again: 1.44 times the traffic in that run. No answer is wrong.

**Cause.** A follower counted its own stall as the leader's silence, and then waited only 150 ms. A leader did the same with its followers.

**Fix.** The election and quorum deadlines are postponed by each gap above 200 ms between a replica's inputs. Leases and votes still use the real time, so no answer depends on this.
A leader that alone is silent for 0.9 s is still replaced, as the failover within 2 s requires.

**Cost.** If both followers stall during a real failover, it takes up to 1 s longer after they resume.

**Tests.** `test_cpu_starvation.py::test_stall_of_all_servers_deposes_no_leader` had 18 elections before the fix, and none in 36 runs at a load average above 140 after it.
`ServerStallTest` simulates stalls of many lengths.

**Limit.** At a load average above 200 on 32 cores, single leaders are silent for that long. In one bulk overload of 60 mounts, followers timed out 161 times and the
traffic was 2.3 times that of three copies, but every write succeeded. On the same machine with less other load, it was 1.01 times.
