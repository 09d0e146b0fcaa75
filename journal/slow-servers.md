# Slow servers and planned transfers

## Problem

At `5249ced`, two slow servers of 160 raised the p99 of creates and links 3 to 7 times, and the status was healthy. A slow
follower costs nothing, because the other two replicas commit. A slow leader delays every operation that involves its shard.
A planned transfer also stalled `rmdir` and directory renames, because the successor waited out leases that it did not know.

## Who decides that a server is slow

| Option | Result |
|---|---|
| The map's leader collects latencies and marks servers | Not built. Every change would be a new map for all clients, and that leader can be the slow server |
| Each leader compares its two followers | Not built. It cannot see its own delay, which is the one that matters |
| **Each server compares itself with the voters of its groups** | Chosen. It stores nothing, and adds 8 probes per second and one bit to an append's reply |

- Only the first reply to two probes counts, so a slow peer does not raise a server's own latency.
- The latency counts from the probe's scheduled time. A process that is stopped for 450 of every 500 ms has normal round trips
  whenever it runs, and a mean of 217 ms by this measure.
- A window holds a mean, because a median misses a server that stalls for a third of the time. One long stall fills only one
  window, and five of six are required.
- The margins are estimates, not the result of a search: 10 ms lies above the mean of a network whose p99 is 30 ms, and 4 ms below
  the sync of a disk with 100 operations per second. Short stalls with a mean below the margin are not detected.
- The minimum duration doubles, because a server that is slow only as a leader recovers with each transfer.

A client used to switch to the other follower after each late attestation, so one delay of the fast follower sent it to the slow
one. Now a miss causes a penalty of 100 times the delay. The first version failed `ReadsAvoidAPausedFollower`: a silent follower's
short penalties never outlasted the other's long one. A second miss without an answer in between now gives the maximum.

## Leases across a transfer

| Option | Result |
|---|---|
| Recall all leases before the transfer | Not built. One dead client would delay it by 2 s, and all clients would resolve their paths again |
| Log the table | Not built. It needs a stored format for state that lasts 2 s |
| **Send the table with `TimeoutNow`** | Chosen. If it is lost, the successor waits as after a crash |

The table is complete under three conditions. The old leader exports it as its service ends. It exports nothing while it still waits
for unknown leases itself (`export-incomplete-leases`). Only the leader of the very next term imports it. An imported lease expires when
the successor's wait would have ended (`drop-imported-leases`), so no clocks are compared.

The successor recalls on the connection of the holder's latest lookup or attestation. The first version chose that connection at
the import. A server that has just restarted has few connections then, and waited out one or two leases per rolling restart.

## Measurements

`SlowServerTest`: 9 simulated servers, a round trip of 2 ms, 300 operations per second on files of 64 bytes. Temporary switches
disabled each part. The healthy p99 is 8.4-8.6 ms overall and 10.2-10.4 ms for mutations.

| Fault | Variant | p99, ms | Mutation p99, ms | Longest `rmdir`, ms |
|---|---|---|---|---|
| One server with 100 ms of delay, one with syncs of 10 ms; from 10 s on | Leaderships stay | 381 | 508 | |
| | Leaderships move | 8.6 | 10.4 | |
| A restart of one server every 5 s | Neither change | 12.3 | 541 | 1,589 |
| | Redirects to the successor, which holds requests | 12.3 | 541 | 1,573 |
| | Lease table | 10.2 | 10.6 | 13 |
| | Both | 10.2 | 10.6 | 13 |

Holding requests was expected to matter, but only lowered the mutations' p99.9 from 32 to 29 ms: with fast disks, a client's
undelayed retries last as long as the election. It stays for disks whose syncs make the election outlast them.

With 12 real processes, one of them stopped for 450 of every 500 ms, the p99 went from 11.5 to 15.9 ms, with one transfer. That is one
run, at a load average of 60 to 120 on 32 cores. Further runs at 120 to 270 were unusable: the healthy p99 was 397 ms or more, and neither
version sustained the load with the fault.

## Limits

The first version of the test chose two slow servers that shared a shard. Its p99 was 26 ms, and 54 ms for mutations, because every
majority of that shard contains a slow server. Only a change of its replica set would help.

## Starved servers

The hosts of the 160 virtual machines withheld up to 56% of one machine's processor time. The detector above needed at least 5 s, and missed stalls of 56 ms in every 100: their mean of 16 ms
is about its limit at a round trip of 2 ms. Afterwards each router [waited once for each former shard](bugs/slow-server-stays-guessed-leader.md).

**The signal is the delay of a timer.** It has no noise from the network or the disk, so one second of it suffices. A probe round that starts 3 ms late starts a timer of 5 ms, which runs until
two windows are normal again, so an idle server has no further wakeups. A window holds the mean wait of an event that arrives at a random time; a mean over the samples would count a stall only once.

| Against needless transfers | Reason |
|---|---|
| The limit is 4 times the peers' median, from reports of the last half second | When all servers become slow together, reports of the previous second would make each one an outlier |
| Three windows are required | One stall of any duration fills one |
| The minimum duration and its doubling apply as before | A server that is late only because of its own load |
| The status needs the former five of six seconds | A starvation of one second is no problem for an operator |

The first version required consecutive windows, and stopped its timer after one normal window. With stalls of 280 ms, a window often lay between two of them, and the transfer came after 5.4 s. One normal window is now tolerated.
It also counted the timer's delay in the five of six seconds. One stall then filled two of those windows, so stalls of all servers every 2 s moved leaderships (`StallOfAllServersDeposesNoLeader`).

**Routers learn it from others.** The slow server is the worst source of that news, so it tells the other voters of its groups, and they add it to their attestations and latency reports. Those
are not forwarded, so a report ends 6 s after the last announcement. A new cluster map for each change was rejected as above. Probing all of the server's shards at once was rejected without being built: every client
would cause a round of heartbeats for each shard, also for those that it never uses.

The workflow benchmark ran on two mounts at 120 calls per second each, and six servers on four processors, with a round trip of 2 ms. One server was stopped for 56% of the time, for 14 s.
The builds alternated, at a load average of 180, which sets the healthy p99. Latencies count from the scheduled start.

| Mean stall | Build | Slow after, s | Mutation p99 before the fault, ms | From 2 s into it | Over all of it | Interrupted requests of servers |
|---|---|---|---|---|---|---|
| 56 ms | Before | Never | 48 | 95 | 94 | 0 |
| | After | 1.3 | 80 | 75 | 92 | 0 |
| 280 ms | Before | 6.3, 5.5 | 49, 63 | 328, 248 | 348, 295 | 3, 6 |
| | After | 2.7, 1.5 | 87, 139 | 117, 135 | 397, 340 | 0, 0 |

The p99 over the whole fault does not improve, because the first 1.5 s hold over 1% of so short a run's calls. In the simulator, the last shard has left after 1.4 and 1.6 s, and the mutations' p99 is then 14.7 ms against 12.9.
Stalls that average under about 30 ms stay below the limit at this share. The detection, the bypass and the choice of followers and witnesses were not timed separately.

**Open: a server's own load looks the same.** In one growth of 120 to 160 machines, 23 servers became slow within 120 s, which caused 4.5 transfers per second. The shard of the most linked file saturated each machine that led it,
and changed its leader about ten times. Twice a slow server kept only that shard, for 12 and 25 s, in which a link took 200 to 320 ms instead of 100. Probably every possible successor was slow too; that was not traced.
The mutations' p99 reached 16 s, and 14.7 s without these changes. The loop's own processor time could tell this case from starvation. That was not built.
