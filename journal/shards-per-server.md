# Several shards per server

## Problem

With one shard per server, one peer inherited all requests of a dead server, and a rebuild had three destinations at any cluster
size: 16.7 TB each for a server of 50 TB.

Unless stated otherwise, the figures come from one 32-core machine that other work kept at a load average of 70 to 190, with the data on
tmpfs. Variants ran at the same time, so that they met the same interference. CPU times and counts are usable; rates are not.

## Which shard gets a name

| Option | Result |
|---|---|
| Divide each server's buckets among its shards, in the table | Not built. A directory of 1,000 names on 120 servers would have 620 holders instead of 120, and its listing, `stat` and `rmdir` contact each. Tables would be eight times larger |
| The table keeps one range per server, and the directory selects an ordinal: its anchor modulo the count if it is narrow, a hash of its id if it is wide | Chosen. Growth moves a quarter as before, and a multiple of the count moves names only to the new shards of their own server |
| In addition, spread a huge directory over all ordinals | Not built. Without moving entries it would have to store thousands of bucket runs, and with moves it copies seven eighths of its files again. So one flat directory gains nothing from more shards |
| Give a subdirectory of a wide directory its parent's ordinal, so that `mkdir` still writes entry, inode and range on one shard | Not built: everything that passes through one staging directory would end on one ordinal. This costs two round trips in the life of such a subdirectory |

Medians in ms for a directory of 1,000 names, with 1 and with 8 shards per server:

| Servers | Listing | `stat` | `rmdir` |
|---|---|---|---|
| 12 | 16, 12 | 5.4, 6.3 | 11.5, 7.0 |
| 120 | 80, 62 | 45, 28 | 80, 63 |

The simulator, with round trips of 2 ms, timed `mkdir`, four creates, a listing, four unlinks and `rmdir` below a wide parent. A change at a shard that the
client has not used recently waits for a separate clock check. Each cell has the figures for 1 and for 8 shards.

| Servers | Milliseconds | Separate clock checks | Before chained checks and listings in one round trip: milliseconds | Separate checks |
|---|---|---|---|---|
| 12 | 46, 53 | 1.5, 3.5 | 52, 65 | 2.8, 7.6 |
| 120 | 50, 57 | 3.8, 4.7 | 66, 72 | 9.7, 10.6 |

## Placement

Each ordinal is balanced by itself, because a wide directory loads only one. Triples of servers that each lead one shard of a common
set would need a third of the replica sets and of the peers. They were not built: the two servers that a drain relieves are already members
of the other two groups, so a loss would take five copies for each ordinal instead of three.

The greedy choice leaves the last groups of an ordinal with unsuitable servers. Exchanges among the new groups correct that. Wrong
guess: that an exchange could try every other group. In a cluster with one failure domain, the unit tests then took 26 s instead of 2.4 s.
Creating the map of 750 servers with 6,000 shards now takes 170 ms, and planning it again 4 to 7 ms. That of 1,000 servers has 235 KB.

## Rebuild

`benchmarks/server_loss.py`: 48 servers on links of 25 Mbit/s, 57 to 69 MB in the lost server's own shards, 500 operations per second. Each row
adds one change, and is one run with 8 shards. Release 0.1.0 took 33.3 and 29.5 s.

| Change | Seconds | What limited it |
|---|---|---|
| Eight shards | 11.0 | One source sent 31 MB |
| One copy per destination; moves for balance wait; blobs come from both survivors | 12.4, 11.4 | The same, for another reason |
| A shard drains only after its rebuild | 12.3, 12.1 | The same, although half of the groups had finished after 5 s |
| Two followers share few groups | 10.0 | One destination with two copies; 18 of 24 groups had finished after 5.2 s |
| Following the same server counts three times | 5.3 | The destinations' links, and about 1 s before the first byte |

Wrong guesses: that uneven shards or the map leader's link were the limit. The planner had kept leaders and followers apart, but it chose the same
pairs of followers again and again. That did not matter while only leaders sent. The second and third changes were not measured again
without each other after that was corrected.

| Shards per server, final code | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Seconds | 23.6 | 12.7 | 7.2 | 4.3, 6.0 |
| Sources; destinations | 6; 3 | 12; 6 | 24; 12 | 46; 25 and 29, with those of the first drains |

The clients' p99 rose from 26 and 43 ms to 152 and 246 ms with eight shards, and from 9 and 11 to 186 ms with release 0.1.0. On these links
the smallest background window alone takes 41 ms, so they say little about faster ones.

The first version postponed the drain for as long as the rebuild lasted, even if that could never finish.

## Failover

An election has a random winner. With 12 servers, one survivor led 11 shards instead of 9 in both runs. A server's shards now have different first
followers, as far as a greedy choice achieves that: 7 or 8 among 12 servers.

| Option | Result |
|---|---|
| The winner transfers the leadership to the first follower | The second new leader waits for the old leases again: a `chmod` took 3.2 s instead of under 2.2 |
| The first follower campaigns in the first third of the jitter, and the second in the last | Chosen. The second one still wins if its log is longer |

No survivor then led more than 9 shards in five runs, and the busiest one's share of the requests changed by −8% to +5%. The throughput after a kill could not be
measured: without any kill it varied between 0.5 and 1.8 times that of the preceding seconds.

## The number of shards

12 servers and `hlfs bench` with files of 4 KiB, two runs each. The last row predates the order of the followers.

| Shards per server | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Server CPU per operation at 170 per second and server, µs | 675, 687 | 682, 685 | 762, 709 | 804, 825 |
| The same in a closed loop | 143, 159 | 142, 166 | 160, 174 | 200, 193 |
| Idle memory, MB; descriptors | 11; 44 | 14; 69 | 22; 107 | 38; 181 |
| The busiest server's share of the requests after a kill; 0.091 is even | 0.193, 0.159 | 0.146, 0.147 | 0.123, 0.152 | 0.130, 0.110 |

- Idle CPU is 0.6% of a core with one shard. With eight it is 1.4% on 12 servers and 2.2% on 120, before idle groups shared their heartbeats.
- The closed loop loses batching: a server exchanges appends with 11 peers instead of 4. On 3 servers, where the peers are the same,
  both counts took 92 to 94 µs. There, 32 MiB of row cache per shard instead of 4 saved 8%, so eight shards now have 16 MiB each.
- The workflow benchmark on 12 separate machines had a mutation p50 and p99 of 11.8 and 37 ms with one shard, and 12.0 and 34 ms with eight.
  The servers used 17% and 21% of a core.

Eight is the smallest power of two that can rebuild five times faster. The main job does not saturate its servers, and its latency is unchanged.
A cluster that does saturate them with small files should use 2 or 4.

## A blocked rebuild

The drain first waited for every rebuild whose destination was not full. A destination with less than one blob of free space is not full, so
both waited forever (`ShardDrainsAlthoughItsRebuildLacksSpaceForTheNextBlob`). A replica now tells its leader after three failed snapshots, or
when it cannot store a blob, and the drain starts. A timeout was rejected, because a healthy rebuild can take hours.
