# Stable directories

## Problem

In the main job on 160 machines, leaders answer 3.2 requests per call, and 1.5 of them are `get_attributes`. A mount with 25 workers uses about 140 directories. A lease of 1.75 s is
[usable for 0.7 s](stopped-client-clocks.md), so each is renewed every 0.6 s, at its own home, and two followers attest each renewal. Batches by shard gain nothing, because a
mount's directories are on as many shards. The limit is one request per mount and lease period.

## Design

A client selects one of up to 16 **renewal shards**, and names it in its lease requests. At a directory's second renewal the home logs that shard in a row: the directory is **stable**.
The client then lists the directory in a `RenewLeases` to that shard, which issues an ordinary lease on each listed id without knowing anything about it.
Before a change, the home recalls the leases at each logged shard, and erases the row. The check against stopped clocks, and the waits of a new leader, are those of any lease.

**Invariant:** a lease is renewed only if the renewal shard has received no recall of its directory since before the home's reply.

| Rule | What it excludes |
|---|---|
| Each reply lists the shard's recalls since the client's previous one. The client drops those ids, also from replies that are on their way | A client that was idle, cut off or paused during the recall |
| A new term, a new `recovery_count` in the map or 4,096 missed recalls end all of a client's stable leases | Recalls that a leader has forgotten, and rows that a recovery has lost |
| The home reports a stable lease only once its row is committed, and does not wait for that | A successor that recalls nothing; a read that waits for a full disk |
| A renewal shard logs a marker before its first lease | A successor without directories that would not wait for inherited leases |
| A recall counts as an access by an unknown client | The rename of a killed client that follows a use of the lease |
| The only holder's rename or `rmdir` needs no recall, if this leader has issued all stable leases and each before the release | A delayed request that releases a later lease |
| The renewal shard keeps the observers, and the home asks it to announce the change | An outdated `getcwd` |
| A stable lease returns to its home after a minute | Outdated routing hints, and unbounded lists |

If the renewal shard's reply is 200 ms late, the leases in use are renewed at their homes, as before.

## Restores and log resets

A model asked whether a stable lease can outlive the loss of its row. This is from reading the code; no run has shown it.

| Event | What ends the lease |
|---|---|
| `cluster restore` | The renewal shard refuses every request of the former history, so the lease expires within 1.75 s. That client then fails all calls |
| `cluster recover` | The new `recovery_count`. A shard that may have lost the row [serves only after](bugs/recover-without-map-serves-unrepaired.md) the map has raised it |
| `log/reset` | A shard loses entries this way only if that server is its sole voter. In a cluster of one server, the renewal shard restarts too, and its new term ends the lease. Otherwise a lease can last until its return to the home after a minute, so the procedure requires stopped clients |

## Options

`workflow_load` on 6 mounts with 25 workers and 167 calls per second each, 12 servers, 20 s after 40 to 60 s of warm-up, one run each on an overloaded machine.
The counts are per offered call.

| | Requests | `get_attributes` |
|---|---|---|
| Before | 2.90 | 1.34 |
| Only directories that 4 clients renew 32 times are stable, for all renewal shards; a read also renews the leases of its shard | 2.65 | 0.87 |
| The same with a sixteenth of the parents, so that 6 mounts share them as 120 do | 2.09 | 0.53, of which 0.39 for the tasks' own directories |
| **Any directory is stable, for the logged renewal shards** | 2.08 | 0.30 |

Three alternating pairs of the first and the last row, with 4 mounts and 9 servers on four overloaded processors, so their latencies rank nothing:

| Per offered call | Before | After |
|---|---|---|
| Requests that leaders answer | 3.92, 3.64, 4.05 | 2.03, 2.04, 2.03 |
| Requests of clients, attestations included | 5.62, 5.13, 5.91 | 3.41, 3.55, 3.61 |
| Log syncs | 2.42, 2.18, 2.69 | 2.51, 2.79, 2.60 |
| CPU time of the mounts, µs | 1,042, 898, 1,063 | 872, 935, 927 |
| CPU time of the servers, µs | 1,686, 1,481, 1,678 | 1,551, 1,779, 1,595 |

On 160 machines, together with other changes, the leaders' requests fell from 3.3 to 2.0 per call. **The CPU time and the latency of a create did not fall.** The renewals were probably cheap because they
shared packets and wakeups, and most remaining messages are those of replication. Of the 2.0, lookups are 0.77, `get_attributes` 0.3 and pings 0.2.

| Not built | Reason |
|---|---|
| Leases of 60 s, with a revocation that every shard logs | A second clock limit, 60 s of readings, and a change that needs all shards or waits a minute |
| One generation number in the root's lease | Each change would reach all clients, and make them fetch all their leases again |
| One renewal shard | 7,000 requests per second at 3,000 clients |
| The home's ordinal for a new directory's entries, so that its lookups can renew it | [All children of one parent would share an ordinal](shards-per-server.md) |

**A wrong guess:** that a task directory's lookups go to its home. With 8 shards per server they go to another shard of that server, so renewals that travel with reads
missed the directories that they were built for. They were deleted.

## Cost

- A directory in use costs two log entries, of which the second is proposed just before the change's own.
- Another client's change of a stable directory, and its move, take two more round trips and a confirmation. They wait while one of the logged renewal shards has no leader.
  A directory [stops being stable](bugs/stable-row-outlives-leases.md) 75 to 150 s after its last stable lease.
- An active client keeps a stable lease for up to a minute after its last use. If it then fails, it delays one change of that directory by 1.75 s.
