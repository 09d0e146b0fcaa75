# Flow control

All runs shared a 32-core machine with compilers and tests, and each figure is one run.

## The problem

With 500 Mbit/s links, 60 mounts that wrote 48 MiB each all failed after 300 s, and a server reached 5 GB. Readers of one file
received it two to four times. Limits were per connection, and a timeout of 10 s sent payloads again that were still queued.

| 60 mounts, with flow control | Time / link limit, s | Traffic / need | Server memory, MiB |
|---|---|---|---|
| Write 48 MiB each | 49 / 48 | 1.01 | 214, sampled every 20 s |
| Read one file of 64 MiB | 66 / 64 | 1.00 | 177 at the peak |

In the simulator, 3,000 clients that read one file use 99.9% of the link, with a traffic of 1.002.

## Uploads without another round trip

Only the last option was built; the others were rejected by arithmetic for 3,000 clients.

| Option | Objection |
|---|---|
| Always wait for a grant | One more round trip for every write |
| Standing credit for each connection | 3,000 × 4 MiB is 12 GB, and a client rarely writes twice to one of 120 servers |
| One unsolicited payload, discarded without budget | A burst of one file per client is sent twice |
| Stop reading the socket | The bytes move into kernel buffers, and later requests wait behind them |
| An unsolicited prefix | It hides a round trip of 2 ms only if it has megabytes on a fast link |
| Start at once, and let the receiver stop the frame | Wastes what is already in the socket |

A droppable payload has a marker every 128 KiB at which the sender can end it, and `TCP_NOTSENT_LOWAT` keeps the kernel from taking
all of it. The parser also discards such payloads above 256 MiB per process, because a stop takes a round trip.

The budget of a read is held until the client confirms the reply. A callback from the socket would have saved that message, but
would not count the bytes in kernel buffers and switch queues.

## What was wrong at first

- **Progress on the caller's own connection is not enough.** With one saturated follower, a write whose payload had arrived timed
  out while its leader replicated it. A running transfer now counts as progress for 30 s.
- **A peer looked paused while it uploaded**, because its answer to a queue notice waited behind its payloads. Payload bytes now
  count as contact.
- **The simulator charged the whole of a dropped payload** on unlimited links, which gave a traffic of 1.18 with a saturated
  follower. Charging the bytes that had left by the stop, together with the previous fix, gives 1.05.

A leader waits for a follower while that follower makes progress, for up to 20 s instead of 1 s. Otherwise the follower would fetch
a blob that is still queued for it. The cost is that a follower with a slow link paces its shards' writes. Uploads now run ahead of it
by up to 32 MiB ([write-latency.md](write-latency.md)).

No retry budget was built: a queued request is not retried, and a refusal needs 128 MiB of waiting requests.

## After the changes to the write path

One run each of `benchmarks/overload.py WORKLOAD --seconds 6`, in MB/s. None had an election.

| Workload | Code | Before | During | After | Traffic | Server memory |
|---|---|---|---|---|---|---|
| `write` | Earlier, beside other work | 59 | 46 | 58 | 1.015 | 262 MB |
| `write` | `47683ca`, idle machine | 59.5 | **25.8** | 54.8 | **1.16** | 297 MB |
| `read` | Earlier, beside other work | 174 | 177 | 165 | 1.004 | 288 MB |
| `read` | `47683ca`, idle machine | 188.5 | 174.9 | 183.4 | 1.005 | 267 MB |

At `47683ca` the added writes took 15.9 s to drain, without an error. Late completions can explain a lower rate during the overload,
but not the additional traffic.

## Writes at ten times the workers

Two guesses were wrong: the timeout of ordered writes, which this workload does not use, and the dropped unsolicited payloads. The
servers' counters showed nothing, but their links received 900 MB more from clients than they stored. A log of the clients' refusals
then had 544 of `kLeaseUnconfirmed`. A library create carried its clock check beside megabytes of content, the limit expired in the
queue, and the client sent everything again. An upload now has its check before it, which costs the library one round trip per
create of over 16 KiB. Mounts create empty files.

The rest of the loss was the budget. 96 MiB are about 38 uploads, whose connections take most of a link from the 2 to 8 of
replication, so little finishes until all have arrived. Now each upload whose handler took two ticks lowers the budget by its size, down to
16 MiB, and each other one raises it. The time from admission on was rejected as the signal, because slow clients would lower it too.

Three runs of each variant, side by side on an otherwise idle machine; the rate before was 58-62 MB/s:

| Variant | During, % of before | Traffic | Server memory, MB |
|---|---|---|---|
| Before (single runs on other machines) | 43-48 | 1.15-1.18 | 297-301 |
| The clock check first | 87, 87, 78 | 1.016-1.019 | 299-310 |
| Also a notice of contention to every idle client | 83, 76, 83 | 1.019-1.022 | 286-316 |
| **The clock check first, and the adaptive budget** | 95, 98, 99 | 1.011-1.013 | 181-214 |
| All three | 96, 90, 93 | 1.012-1.016 | 191-215 |

The notice gained nothing and was removed. In all variants every reply reports contention, and a client keeps that state per server
instead of per connection.

The backlog of moves after a metadata overload ([below](#metadata)) is gone, probably because a rename within a small directory no longer
misplaces a file. With one shard per server, three runs had 86-91% during the overload and 96-105% afterwards, and no move.

At a load average of 180 on 32 cores, one run of 60 writing mounts had 26 further elections, and repeated uploads for 1.44 times the traffic.
The same binary with a higher scheduling priority had none, and 1.01.

## Reads from followers

| Option | Result |
|---|---|
| The client reads any replica that has the file's data version | Not built. It adds no round trip, but every client must discover dead and slow servers itself, and a file takes three page caches |
| The client selects by its measured latencies | Not built. A worker that reads a reference once has no measurements |
| **A leader with a backlog returns the extents, and names a follower** | Chosen. An idle cluster is unchanged, and the leader knows who lags or is slow. 3,000 simulated readers of one file use 99.8% of three links, with a traffic of 1.002 |

The rotation is blind to a follower's own load. A follower on a much slower link that is not marked slow still gets a third.

## Unsent replies

The limit of 128 MiB per connection let 16 clients that stop reading take 2 GB. A connection now adds its backlog to a total
of the server, and updates it at each tick. Only a backlog above 16 KiB counts, so an ordinary reply costs one comparison. Servers
are never disconnected for the total, because their connections carry Raft.

## Metadata

Three servers, the `pipeline` workload, thousands of operations per second:

| Code | Workers | Before | During | After | Moves per second after | Load average |
|---|---|---|---|---|---|---|
| Old, consecutive generators | 256 → 30,000 | 65 | 20, with 6 elections | 40 | about 400 | 5-12 |
| Old, control | 256 → 256 | 66 | 56 | 57 | about 55 | 13 |
| Old, `overload.py`, 2 s of warmup | 512 → 5,120 | 32 | 13 | | | 32 |
| Slots, the same | 512 → 5,120 | 39 | 26 | | | 35 |
| Slots, 12 s of warmup | 512 → 5,120 | 34 | 25 | 30 | 887 | 15 |
| Slots, constant clients per generator | 512 → 5,120 | 17 | 13 | 7 | 217 | 64 |
| Also the baseline rule | 512 → 5,120 | 9.0 | 9.7 | 7.3 | 234 | 70 |
| The same, later | 512 → 5,120 | 33 (48 in the warmup) | 37 | 42 | 467 | 22 |
| Old, constant clients | 512 → 5,120 | 7.7 | 7.9 | 7.5 | 154 | 61 |
| Slots, control | 512 → 516 | 13 | 16 | 23 | 3 | 62 |

The last five rows mostly measure the machine's other work. In the three before them, the added generator also had nine times the
clients, and a worker reads through every client of its thread.

The 60% after an overload has at least two parts:

- The control falls to 85% without any overload. The first seconds of a cluster have no moves and few rows. After the overload's
  much larger setup, the profile also shows RocksDB's Bloom filters.
- Under an overload a pipeline's renamed files outlive the move delay of 10 s, so it leaves a backlog of moves, which ran at
  seven times the control's rate. By the code, the throttle adopts the overload's latency as its baseline, and a backlog freezes
  that baseline. Latencies are now excluded from it while all slots are taken. A unit test shows the window; the gain in throughput
  was not isolated. An overload with fewer than 1,024 requests per server still raises the baseline.

Three runs of `benchmarks/overload.py metadata --seconds 6` at `2541296`, on an idle 32-core machine, in operations per second:

| Before | During | After |
|---|---|---|
| 55,772 | 49,195 (88%) | 46,928 (84%) |
| 57,792 | 54,284 (94%) | 50,060 (87%) |
| 56,396 | 48,460 (86%) | 46,870 (83%) |

Server memory was 281-291 MB, and there was no election. The rate stays above 85% during the overload, but is below it afterwards
in two runs. In that phase 1,750-2,025 file moves per second ran, and none before the overload.

## For one scheduler per link

Every request carries its `TrafficClass`, and `TransferBudget` is the one place that grants bytes. A scheduler would choose
among the budgets of one direction, and pace the segments of a frame.
