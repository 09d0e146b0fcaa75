# The restart rule and membership

**Problem.** A server can return with an empty or old disk and cannot tell. Plain Raft then loses acknowledged entries:
the replica votes for a candidate that lacks them, or the leader counts an acknowledgment that no disk backs.

## Decisions

- **No incarnation numbers.** An empty disk cannot produce a larger number than before. Instead each append carries an
  epoch that the leader changes on a probe or a rejection, and replies to older epochs are ignored. The old process
  cannot answer a message sent after the new one's probe. The same field discards stale rejections in the pipeline.
- **Votes are not persisted, only the term.** A replica never votes in the term in which its recovery ends, so a stored
  vote would never be read.
- **The lease wait is conditional.** Every other voter answers, and a leader with a lease says so. If none does, no
  lease exists, so a new group and a whole-cluster restart elect a leader without any timeout. A forced recovery and a
  non-voter, which hear from fewer servers, always wait.
- **Bootstrap is just the first entry.** Rejected: making the first server leader of term 1 by decree. After a wiped
  disk and a repeated call, delayed appends of the first attempt could collide with the second. A log with only the
  configuration entry is indistinguishable from an old disk, which recovery already handles.
- **A server without a replica does not answer.** An answer of "empty" from servers that were removed long ago would let
  an ancient disk finish its recovery against an ancient configuration.
- **A non-voter needs only a majority.** Otherwise the replacement of a dead voter waits for that voter.

## What failed

| First version | Failure | Fix |
|---|---|---|
| Wait for the voters of the latest and of the committed configuration | The commit index was lost in a restart, so all members waited forever for a removed voter that had deleted its replica (whole-cluster simulation) | A removal names the removed voter, and a second entry without that name follows its commitment. The log alone then proves it |
| Require the most complete log of any answer | The leader sends before it syncs. An entry that only a learner stored could be matched by no candidate (1 of 4,000 seeds) | Only voters' logs count. To keep that safe, nothing commits by a new voter's acknowledgment before it stores its promotion |
| The leader reports its whole durable log | A leader that died right after answering blocked the election because of entries that were never committed, and the status did not name it | The leader reports its commit index. In the remaining case the status names it and the override applies |
| An empty log is a valid answer from any voter | An old disk with the configuration {A, B} met a B that had since been removed, deleted and added again. The two formed a second group and lost acknowledged writes (3 of 10,000 seeds, all with two voters) | Probe replies carry the map's settled placement version, and an older configuration ends no recovery |
| A stale leader may act on an older placement | It could re-add a member whose replica was being deleted (found by reasoning) | The placement's version is logged in the configuration |

## An old disk from the time of one voter

A cluster that starts with one server and grows can get that server's first disk back, which is inside the fault model. Its
log names no peer, so it led at once and answered from old rows. No rule can close this completely: a server that nobody
reaches, with a client that knows only that server, looks exactly like a cluster of one. Three rules cover the rest:

| Rule | Covers | Cost |
|---|---|---|
| A sole voter waits one lease period after a restart | Any member that can reach it | 0.9 s per restart of a one-server cluster |
| A sole server refuses a request with a newer map version | Clients that know the grown cluster, during a partition | One comparison per request |
| A sole leader discards its rows at an append of its own or a later term, or at a map with a later settled placement | The end of the partition | None |

The third rule cannot compare logs: both leaders may have used the same term, so equal positions prove nothing.

The first version applied the map's evidence at the next tick, after the map was stored. In those milliseconds the obsolete
leader saw the new layout table and handed off 16 names that had long been deleted, which fsck found on another shard. The
placement now reaches the replicas before the map is stored, and ends the term at once. A transfer's vote request of the
leader's own term also counted as evidence at first. It can be a delayed message of a removed voter, and would have
discarded the only copy (found by reasoning).

## A follower with a slow store

A follower acknowledged whatever its log had synced, while its rows were not applied: with 3,000 writes and a stalled store,
2,732 entries stayed in memory. It now stops writing its log at 64 MiB of committed entries that wait for the store, and the
leader's window of 8 MiB bounds the rest. Uncommitted entries do not count, because they could then never commit.

## "shard 0 has no leader" after many removals

This was seen once, after 21 cycles of growth and removal. 25 cycles in the simulator showed nothing wrong in Raft. The
message is fsck's, which used the map of whichever configured server answered first. A removed server that still runs keeps
its last map, whose members may all have left since. Two removals and that server's address reproduce the message every time.
fsck now finds the newest map as `hlfs status` does.

## Do the tests notice?

Deliberate bugs, one at a time, against the scripted tests of the core and 400 seeds of the host simulation:

| Bug | Failed scripted tests | Failed seeds |
|---|---|---|
| Recovery ends with the first answer | 2 | 12 |
| A recovered replica supports any candidate that matches its own log | 2 | 32 |
| A follower votes during the lease that it granted | 1 | 14 |
| A follower acknowledges before its sync | 5 | 1 |
| A follower appends without the entry's blobs | not in the core | 156 |
| The watermark passes registered uploads | not in the core | 345 |

One of the 400 seeds failed without any deliberate bug at that time (the recreated replica above), so the simulation's
count for the early acknowledgment proves nothing: only the scripted tests are known to catch it.

The missing lease promise first survived all 400 seeds: under constant load a partitioned follower's log is behind, so
it loses the election anyway. The simulation now has idle periods.

After the last fix, seeds 1 to 20,000 of the host simulation pass.

## Failover

On a local cluster of three servers, with a load average near 50 from other work, a `hlfs mkdir` started right after
`kill -9` of the root shard's leader returned after 1,051, 1,114 and 1,002 ms. One of its servers, idle with four
replicas, used 0.6% of a core over 10 s. A shorter lease would fail over sooner, but a leader that is stalled for longer
than the lease loses its term; shorter values were not measured.
