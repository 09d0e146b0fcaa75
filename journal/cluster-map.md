# The cluster map: supervision, distribution and bootstrap

## Problem

The map leader has to notice failed servers and finished transitions, and every server needs each new map, at a cost
per server that does not grow to 1,000 servers. No stale disk may create a Raft group a second time.

## Supervision

Options, of which only the last was built:

- Every server sends a heartbeat to the map leader. The leader's load grows with the cluster.
- Gossip. Constant cost, but a second failure detector beside Raft's, and connections to random peers.
- The leader polls at most 32 idle servers per second, and in quick rounds only those that take part in a join, a drain
  or a replica move. Slow detection is harmless: Raft fails over by itself, replacement waits five minutes, and
  `hlfs status` asks the servers directly.

All decisions are one pure function of the map and the polled statuses (`advance_map`), so a new leader needs no state
but the map. It only restarts the silence timers, which errs on the side of not replacing.

## Distribution

A new map goes down a tree of fan-out 16; when a relay does not answer, the next server of its subtree takes over.
Polls and the map version in shard replies repair what the tree misses. A join is two versions whatever its size:
creating 750 servers and adding 250 ended at version 5.

That is not enough after a total stop. A member of the map group with an empty disk answers no probe until it has a
map, and the map group elects no leader until it answers. So each server also compares its map with those of the
unresponsive members of its own groups. The same message tells an empty server its id, which makes replacing a disk
the same as starting a server.

## Bootstrap

A stored `needs_bootstrap` flag cannot authorize creation, because an old disk has it too. The map leader grants the
permission in a request, under its lease, for one process incarnation, and the server keeps it only in memory. After a
crash the leader grants it again. The administrator does the same for the map group, until a server has version 2.

Wrong guess: that a server lost in the fraction of a second before its shards exist could be left to the operator. The
simulation campaign hit it in 3 of its first 1,000 seeds, and the whole batch stayed unused. Creating the group again
with other members is unsafe, as two groups would share an id and their first terms. Instead the members stay and the
leader forces the recovery once the silent member has failed. The shard is in no table, so no write can be lost.

## Deleting replicas

A server deletes a replica only when a map that it has stored says that the move has ended, and only if the replica
has no entry beyond the index recorded then. A later entry means that a newer map has added the server again.

## Measurements

Local processes on one 32-core machine that other builds kept at a load average of 30 to 60; an empty file system; one
run each, and three of `hlfs status`.

| | 120, then 160 servers | 750, then 1,000 servers |
|---|---|---|
| `cluster start`, new | 1.8 s | 14.8 s |
| `cluster add` | 0.8 s | 4.5 s |
| `cluster stop`, then `start` | 0.2 s, 1.1 s | 1.3 s, 4.9 s |
| `hlfs status` | 0.14-0.17 s | 0.79-1.09 s |
| Idle CPU per server: median, maximum | 0.51%, 0.80% | 0.47%, 0.96% |
| Resident memory: median, maximum | 34 MB, 40 MB | 35 MB, 76 MB |

`hlfs status` is bound by its own TLS handshakes, one for each server: at 300 servers it used 0.25-0.33 s of CPU, of
which 39% was in libcrypto and 40% in the kernel. Relaying it through servers would spread that cost, but a paused relay
would then hide healthy servers, so it was not built.
