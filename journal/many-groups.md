# The cost of many Raft groups

## Problem

With eight shards, a server has 24 replicas, and 1,000 servers have 8,000 shards. Three costs grew with these numbers.

## Heartbeats and timers

At 167 calls per second and one shard, a server received 1,220 messages per second: 360 `GetAttributes` (mostly lease renewals), 188 attestations, 131 lookups,
57 mutations, 316 appends and their replies, and 29 heartbeats. Eight shards have 107 heartbeats, each with a reply. Their followers are on up to 16 servers,
so coalescing by peer saves nothing in a large cluster.

| Change | Reason |
|---|---|
| An answered append replaces a heartbeat, and an idle follower gets one every 300 ms | A shard has about 9 appends per second under that load |
| Idle groups use one tick | Their messages to one peer share a packet, and the replies share wakeups |
| A reply uses the connection of its append (**reverted**) | With a connection in each direction, each message had its own TCP acknowledgment |
| A follower applies fewer than 8 entries at its tick; ticks and queue passes share a grid of 50 ms | Each of these timers was a wakeup |

`workflow_growth.py` without growth, per server and second. The changes were measured together, once, at load averages of 55 to 160, so only the packet counts mean anything.

| | TCP segments on control connections | Of these, without data | % of a core |
|---|---|---|---|
| 9 servers, one shard each | 1,151 → 988 | 252 → 109 | 19.1 → 14.1 |
| 12 servers, eight shards each (with the orphan blocks) | 1,992 → 1,532 | 532 → 243 | 14.9 → 14.9 |

**Eight shards still take more packets than one did.** A mount's renewals are batched by shard, and deferred entries less often find an immediate one.

Costs: an idle leader may stall for 600 ms instead of 750 before an election. A directory lease ends 2 s after the leader's last contact, so it is up to 150 ms shorter.

- **Bug:** with replies on the append's connection, a leader that accepted no connections kept its majority, and its shards stayed unavailable. That change caused the fall in
  segments without data above. What remains is the fall in segments with data: 899 → 879 and 1,460 → 1,289.
- **Bug:** the time towards an exclusion counted from the last reply. With an exclusion delay of 300 ms, the campaign excluded and promoted idle followers forever. It now counts only while a heartbeat is unanswered.
- **Attestations** were awaited for the leader's latency plus 2 ms. With the leader on the client's machine, 0.08 per call missed that on separate machines, at six packets each.
  The wait now also includes three usual attestations. The gain was not measured.
- **Not kept:** a deferral delay of 200 ms. It took a server on separate machines from 23 to 21% of a core, but each step of an idle shard's reclamation waits for that delay.
- **Not built:** groups that stop their heartbeats. No group of the main job is idle for long, and the first read would need a further round trip.

## Orphans

One shard in eight polled every shard ([held-inodes.md](held-inodes.md)). That is 480 requests per second and server at 120 servers with eight shards, and 4,000 at 1,000.
Shards now form blocks of about √N. The first of each lists its block every second, and polls the other blocks twice per second while mounts ask it: 12 and 16 requests. These figures are computed.

The first version had half of these rates, and waited an interval after each timeout. When a block's first shard lost its majority, 6% of the other orphans reached a mount after their 10 s.
Both levels now time out after 1 s and continue at once with the next of four fixed shards of the block. Random ones would multiply the listings in an overloaded cluster.

## The cluster map

Every server and client received the whole map for each version. Each process now remembers the version in which it first saw each record, and sends the newer ones. A record can return
to an earlier content in versions that the sender skipped, so a checksum of all records decides, and a mismatch is answered with the whole map. Installing a version still copies the map.

`simulated_growth --clients 20 --workers 200 --rate 2000 --preload 5000`, 750 → 1,000 servers, with all changes. CPU time excludes system calls and TLS.

| Shards per server | CPU of a server before → during, % of a core: median (maximum) | Longest event during, ms: median (maximum) | kB/s per server | Elections beyond the new shards' |
|---|---|---|---|---|
| 1 | 0.1 (0.7) → 0.3 (3.7) | 0.8 (7.9) | 5 → 40 | 0 |
| 8 | 0.3 (1.2) → 0.9 (6.5) | 5.3 (54) | 9 → 112 | 0 |

## Open

- **Work per server falls with the cluster.** On one machine with 32 processors, 1,536 workers reached 110,083 operations per second on 12 servers and 50,861 on 120, at 153 and 502 µs of
  server time each. The second cluster has a tenth of the load per server, so it batches far less, and it shares the processors. Small directories had a p50 of 0.74 and 1.42 ms. One run each.
- **Connections** still grow with the clients and servers that used a server within the last 3 to 6 minutes.
- Each mount still receives the id of every deleted file of the cluster.
