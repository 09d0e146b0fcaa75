# Servers without processor time elect new leaders

Status: open

**Found by** a developer model, at a load average of 180 on 32 cores ([flow-control.md](flow-control.md)), and in a growth to 1,000 servers.

**Effect.** Calls wait for the elections, and uploads in progress are sent again: 1.44 times the traffic in that run. No answer is wrong.

**Cause.** A follower cannot tell a leader that is silent for 0.9 s from one that has failed. A longer timeout would break the failover within 2 s.
After its own stall, a follower waits one further heartbeat interval. Discounting the whole stall was rejected without a trial: it helps only
if the members stall together, and adds up to 0.75 s to a real failover.

**Test.** `test_cpu_starvation.py::test_stall_of_all_servers_deposes_no_leader`.
