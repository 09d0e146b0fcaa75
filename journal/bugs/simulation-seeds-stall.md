# Eight seeds of the simulation campaign stalled

Status: fixed

**Found by** `simulation_campaign --count 100000`.

**Effect.** A shard stayed unavailable after the faults had healed. All eight seeds now pass the history check, fsck and the comparison of replicas,
and are in `regression_seeds.txt`. None showed a loss or a wrong answer.

## A bug of the product: 37099, 61692, 67742

The status showed `SHARD_LOGS_LOST`, because a restarted voter [never probed the excluded member](leaving-excluded-member-is-not-probed.md) whose
log it awaited. In each seed that member was server 0, which a join had made a leaving member.

| Seed | Shard | Emptied voter | Restarted voter |
|---|---|---|---|
| 37099 | 1 | 1 | 2, after a power loss |
| 61692 | 2 | 2 | 3, after a power loss |
| 67742 | 18 | 1 | 2, after an I/O error |

The fix changes the messages of a run from the start of that wait, and so the later random faults of the first two seeds.

## A missing step of the operator: 24720, 32811, 34279, 41908, 42178

Repeated `kCorruptFile` faults damaged both `identity` and `cluster_map` of one server. Nothing then proves to which cluster its replicas belong, so it
[exits](../../docs/internals/replication.md#cluster-identity), and its error asks for the file or for an empty data directory. The scenario did neither, so the server
stayed down for good. It ran `cluster recover` only after `kLostServer`.

In each blocked group that server was a voter. In 24720, 34279 and 41908 another member had
[restarted before its exclusion](restart-before-exclusion-blocks.md). In 32811 and 42178 the third member
[was excluded](excluded-member-gives-no-majority.md). Both waits are open bugs, and end when the server returns.

**Change of the scenario.** Once the faults have healed, the operator empties the directory of a server that exits with this error, but only if the
scenario has corrupted both files. It forces no recovery, and every check remains. The logs of the five seeds are unchanged up to the healing.

**Cost.** None besides that of the first fix.
