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
| A configuration with the settled version is current | Every step of a move has the move's version. A voter was cut off at the first step; the removed member deleted its replica and was added again; the leader lost its disk. The recreated member ended its recovery against the first step and elected that voter, which lost acknowledged writes (1 of 3,200 seeds) | A configuration records whether it has a leaving member, and is then obsolete at its own version |
| A stale leader may act on an older placement | It could re-add a member whose replica was being deleted (found by reasoning) | The placement's version is logged in the configuration |
| A forced recovery adds 1,000 to the term | A second one from the same old disks led in term 1,002 after term 1,006. A participant had fenced a term in between, and refused every prepare of that shard. Ids of blobs and transactions could repeat too (review, `ForcedRecoveryExceedsTheFencedTermOfAnEarlierOne`) | The term also rises to the wall clock's milliseconds. Asking every shard for its fences would fail while one is down |

## An old disk from the time of one voter

A cluster that starts with one server and grows can get that server's first disk back, which is inside the fault model. Its
log names no peer, so it led at once and answered from old rows. No rule can close this completely: a server that nobody
reaches, with a client that knows only that server, looks exactly like a cluster of one. Three rules cover the rest:

| Rule | Covers | Cost |
|---|---|---|
| A sole voter waits one lease period after a restart | Any member that can reach it | 0.9 s per restart of a one-server cluster |
| A sole server refuses a request with a newer map version | Clients that know the grown cluster, during a partition | One comparison per request |
| A sole leader discards its rows at an append of its own or a later term, or at a map with a later settled placement | The end of the partition | None |

These rules left a reproducible loss: behind a partition, a new `hlfs` command listed old names and had a `mkdir` acknowledged.
Only state outside the data directory can distinguish the two cases.

| Option | Result |
|---|---|
| A sole server asks every `address` of `server.conf` | Rejected. `cluster join` does not update that file, and a real one-server cluster whose file lists planned servers would never restart |
| Clients compare their address list with the map | Rejected. It does not cover a client that was configured before the join |
| The operator confirms each start of a one-server cluster | Rejected. It breaks unattended restarts |
| The server appends a flag to `server.conf` | Rejected. The file is read-only under systemd, shared by local servers, and overwritten by configuration management |
| A separate witness file with a map version | Chosen |

The order is: store the map that names the new servers, write its version to the witness, add a learner. A crash at any point leaves
a current disk at or above the witness, so it restarts. A disk below the witness gets no placement, and a sole voter without a
placement stays in recovery. A disk at the witness can still have a log without learners, so a sole voter also awaits every
member of its placement. A flag instead of a version is not enough: with two joins, the second server can be promoted while the
first is cut off, and a disk from between the joins would await only the first.

Disks from the time of two or three voters need no witness. Every change needs one of the voters that they name, whose log leads
to the next configuration, and a deleted replica does not answer. `IsolatedOldDiskNeverServes` covers 1, 2 and 3 initial servers,
each also with all members replaced. The three rules above stay, for a machine that is restored together with its witness.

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
