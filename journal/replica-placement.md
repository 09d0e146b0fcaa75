# Replica placement

## Problem

Each shard needs three replicas in different failure domains, every disk should fill at the same rate, and a replica
of the target size takes days to copy, so it should move only when it must.

## Options

- Ring successors or a hash-based rule need no state, but a new server changes the members of existing groups, and
  servers that join together cannot replicate among themselves. Not built.
- Member lists in the map, chosen greedily and then improved by single moves. Chosen: the map is small, and one function
  covers creation, growth, failure, removal and changes of weight or domain.

A member is chosen by domain conflicts, then membership in the same batch, then utilization (the weights of its
shards divided by its own). A replica moves for balance only if its new server stays below 90% of the old one's
utilization, which keeps nearly equal disks from trading replicas.

## Results

From the unit tests, with equal weights: 9 + 3, 12 + 4 and 120 + 40 servers (the last in ten domains) move no existing
replica, and every server ends with exactly three. Growth from 1 to 40 servers one at a time moves replicas of at most
two shards per step and stays at exactly three; with five domains it stays between two and four.

Wrong guess: that the order of improving moves does not matter. The first version sometimes took a replica from an
average server and then refilled that server, three moves instead of two. Overloaded servers now give first.

## Replacement

A server is replaced only while fewer than a third of the servers are silent and three others remain. A larger outage
is more likely a rack or a partition than lost disks, and rebuilding it could fill the rest. A draining shard keeps its
live members until it is empty, so its files are copied once, to their new shards.

## Free space

A shard is a third of a server's data, so at 81% no server has space for a fourth replica. The planner ignored that, and 12% of
the writes failed after the loss of one of 24 servers. It now estimates each replica's bytes and inodes from its leader's report,
and subtracts the copies in progress from the free space.

| If no server has space | Result |
|---|---|
| Drop the member and continue with two | Not built: a server that is being removed, or that returns, would delete the third copy |
| Keep the member, set `lacks_space`, and replan in each round | Chosen. The drain of the lost server's own shard frees one replica on each of its two followers |

Those followers can already be members of the blocked shards. So the planner counts a blocked replica against the server that would
get it, and balancing then moves another replica from there to a follower. While the rebalance is paused, nothing frees space.

`rebalance plan` used to put each new server in its own domain and to count only files. It now runs the planner with the given
domains. Three servers in one new rack move five or six replicas, because their shards need six followers in other racks.
