# Pacing the rebalance

## Problem

The rebalance must not raise the foreground p99 by more than half, and must always finish. No shard knows what the others do.

## First attempt: concurrency, with the p99 as feedback

Each shard estimated the p99 of its mutations while it had no rebalance work, halved its concurrent steps when more than 1% of
a 50 ms window exceeded 1.25 times that, and added one otherwise. At one step it paused up to 16 ms between steps.

It failed in two ways. The steady p99 on a shared disk is set by stalls, so the threshold was tens of milliseconds and almost
never reached. And the start was already too fast: one handoff at a time on each of 12 shards is about a third of the
foreground's messages, because a handoff has an intent on every holder.

## Second attempt: a rate, with the mean as feedback

Steps per second, from a floor of 16; a handoff costs 3 steps. The signal is the geometric mean of the latency, which rises
with queueing and is not dominated by a stall. The rate grows by 10% per window while that mean is within 1.2 times its usual
level, and falls by 20% otherwise. Without foreground requests it quadruples.

12 servers growing to 16 on one machine, open loop at 30,000 operations per second, 30,000 files, three alternating runs:

| Throttle | p99 before, ms | p99 during, ms | Worst second during, ms | Files per second |
|---|---|---|---|---|
| Concurrency | 101, 55, 121 | 152, 129, 385 | 279, 195, 446 | 1,671, 2,340, 2,322 |
| Rate | 43, 124, 168 | 38, 57, 85 | 68, 99, 223 | 292, 400, 377 |

The second row also has the paced background writes of [hot-path.md](hot-path.md). The rate stayed near its floor: a third of
the windows exceed the threshold without any rebalance work. It now falls only when a moving average of four windows does too.

Growth raises the latency by itself on one machine, since 16 servers batch less than 12 and share the same cores. So the usual
level drifts toward the current one while the rate is at its floor.

A source cannot see that a destination is overloaded by many sources. Transfers of blobs are therefore also paced where they
arrive ([scale.md](scale.md)).
