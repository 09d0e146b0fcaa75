# Where the slow operations of a growth are

## Problem

The p99 during a growth from 12 to 16 servers missed its limit, 1.5 times the steady p99 plus 1 ms, in 5 of 12 runs, and the
misses had no profile. [rebalance-pacing.md](rebalance-pacing.md) has the throttle.

## Method

Commit `f0e73a3` records every operation, log write, rebalance batch, map change, flush and event counter, and every loop
iteration or yield of over 2 ms, with its time. Its `benchmarks/trace-growth` prints a time series. `perf` added block requests and
call stacks for the same intervals. Each figure is one run with that tracing, on a virtual machine with 32 processors and one disk.

## Causes that were removed

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| The descriptor table doubles when new connections arrive. In a process with threads, the kernel then waits for an RCU grace period | One iteration of 20-29 ms in each new server and in some old ones, and 11-27 ms in most threads of the load at once. The worst 50 ms had a p99 of 74 and 31 ms | `hlfs` enlarges the table before it starts a thread (`117c464`) | No iteration above 10 ms in the first second |
| All servers replace their map file at the same instant, twice per growth | 12-16 discards in the device's queue. The log writes of all servers took 11-18 ms, and the p99 of those 50 ms was 18-28 ms | A map that changes no local group is stored at a random time within 1 s (`ec60a52`) | No log write above 5 ms at either map |
| All shards start their first handoff batch at the same instant | 192 directories within 50 ms, with a p50 of 5.6 ms instead of 1.4 | A random delay of up to 400 ms | 16-71 directories per 50 ms. Measured only together with the previous row |
| A protocol thread runs on the processor that takes the disk's 45,000 interrupts per second. The scheduler does not see that load, and a thread that never sleeps stays | At 65,000 operations per second, 31 of 39 iterations above 8 ms were in series on one server at a time, with the block softirq in their stacks. One series raised the p99 of its second to 39 ms | `hlfs` removes that processor from its affinity (`cff2432`), also as `hlfs bench` | No series; 13 iterations above 8 ms in as long a profile, none above 11 |
| One slow second or a burst sets the throttle's baseline | The move window grew to 0.32, eight times its minimum, while the p99 of a second rose from 20 to 81 ms | The baseline is the median over eight blocks of samples | Not shown; see the last section |

A program that uses the library has its own descriptor table and affinity, and can have the first and the fourth stall.

## Wrong guesses

- **The start of four processes on the same disk and cores.** Their 12 RocksDB instances open within 50 ms, and the p99 of those
  50 ms is 6-13 ms. The stalls came 100 ms later, with the connections.
- **A new leader's 100 ms wait for read leases** fitted a stall of 75 ms, but the first term does not wait.
- **New logs wait for segments.** They did, but only while `open()` waited for the descriptor table.
- **Polling by four more servers takes the processors.** With the mode alternating every 0.5 s in one run on a busy host, the
  steady p99 was 22 ms with polling, 39 with at most 100 µs of it, and 44 without. In a synthetic test, 12 polling threads slowed 14
  computing ones by 3.3%, and by 2.5% with `pause` instructions between the polls.
- **The rebalance's own CPU time.** No function of it has more than 0.2% of an old server's protocol thread, and scans rise from 3.5% to
  4.6%. So smaller batches and lower minimum windows were not built: the latter would cost the rate, which is 340-400 files
  per second at the minimum and 65,000 operations per second.
- **Connecting early** was not built either. Without the descriptor stall, the 50 ms after the new table have a p99 of 7 ms.

## What remains

- **The host.** The disk is emulated by the host, so stolen time also lengthens every flush. In one run at 23,000 operations per
  second, 12 servers had 1.4 stolen processors, 0.13 ms per flush and a p99 of 5 ms; 16 had up to 3.6, 0.25 ms and 14 ms. Sixteen servers keep 21
  processors busy instead of 17, and a busy host steals more from them: the p99 was then the same after the rebalance as during it
  (11.8 and 12.5 ms, 6.8 before). `summarize_results.py` therefore prints the stolen processors beside its verdict.
- **One flush queue.** It is busy 85-95% of the time in every period. At 65,000 operations per second the four new logs write
  30-70 MB/s of zeros for their first 6 s, beside 200 MB/s of log and 200 MB/s of RocksDB. A flush then takes 0.14-0.18 ms instead of
  0.10-0.13. That time is also the busiest of the handoffs, and the two were not separated.
- **Saturated protocol threads.** At 65,000 operations per second the 12 old ones are about 80% busy before the join and in the first
  seconds after it, so bursts of 1.5 times that load build a backlog of 100-350 ms with or without a rebalance.
- **Mounts.** Four mounts and 16 servers have more polling threads than the machine has free processors for. Servers lost 250-370 ms per
  second in long yields during a growth, and 15-180 before it. The threads of the external generator also run in lockstep, so all of them
  unlink at once: at 23,000 operations per second its steady p99 was already 101 ms, and 305 during the growth, with 2.7 processors stolen.

## Like with like

A steady period of 5 s has one burst, and the host's speed changes from second to second, so 10 s are the better control. The
experiment now fails if the bulk delete ends before the rebalance. Its windows are otherwise unchanged.

## Runs after the changes

One run each on two other machines of the same kind, with `--seconds 5 --preload 20000`, and 384 or 1,024 workers. The first group is at
`f0e73a3`, with the tracing and without the new baseline; the second is at `c00adfa`. No completed run had an error.

| Load | Stolen processors | p99 before → during → after, ms | Share of the limit: all, mutations | Files per second |
|---|---|---|---|---|
| 23,000/s | 0.0 | 5.2 → 5.4 → 4.9 | 62%, 65% | 1,251 |
| 23,000/s, bursts of 2 times | 3.9 | 9.6 → 17.7 → 6.2 | **115%, 125%** | 507 |
| 65,000/s | 1.1 | 23 → 31 → 10 | 91%, 93% | 677 |
| 65,000/s, bulk delete | 0.1 | 108 → 49 → 14 | 30%, 32% | 1,397 |
| 65,000/s, bursts of 1.5 times | 1.4 | 299 → 170 → 99 | 38%, 40% | 618 |
| 23,000/s, mounts, 256 threads | 2.7 | 101 → 305 | **201%, 243%** | 347 |
| Second group | | | | |
| 23,000/s, bulk delete | 2.3 | 8.1 → 12.3 → 8.8 | 94%, 90% | 626 |
| 23,000/s, bursts of 2 times | 3.6 | 13 → 41 → 24 | **205%, 207%** | 488 |
| 65,000/s | About 2.8 | No result within the timeout of 58 s | | |
| 65,000/s, bulk delete | About 1 | No result: the 70,000 files were deleted before the rebalance ended | | |
| 65,000/s, bursts of 1.5 times | 2.1 | 369 → 516 → 56 | 93%, 90% | 351 |
| 20,000/s, mounts, 128 threads | 1.8 | 58 → 300 → 124 | **341%, 1,186%** | 358 |

So the target does not hold in every run. Where the steady p99 is above 100 ms, the machine was overloaded before the join and the
verdict means little. The new baseline has a unit test, but no run shows its gain, and none with bursts had a quiet host.

The mounts also missed with 0.1 stolen processors (61 → 232 ms, 128 threads), so the host does not explain them. Sixteen servers
without a rebalance already exceed their limit (124 ms against 88). The rest has no profile. Next: a generator whose threads start
at random points of their cycle, and a trace of lease recalls and of the mounts' loops.

## Mounts: not the disk

With 64 threads and without the mounts' network thread ([mount-throughput.md](mount-throughput.md)), the miss is smaller but remains.
The guess was the flush queue, which 16 logs share. One steady run of 5 s each, at 22,000 operations per second, did not support it:

| Servers | p99 on the disk, ms | Device busy | Idle processors | p99 on tmpfs, ms |
|---|---|---|---|---|
| 12 | 12.4 | 55% | 10 | 4.5 |
| 16 | 11.6 | 59% | 9 | 5.8 |

Growths at `52180bc` on tmpfs, at 25,000 operations per second, disproved it. The p99 before, during and after was 4.6, 10.2 and 6.4 ms,
and 7.5, 20.5 and 9.5 ms; a third run with 2.1 stolen processors had 11.6, 296 and 24 ms. So the rebalance itself delays mounts more than
the library. Half the load does not remove that: at 11,000 per second on the disk, the overall p99 was 88% of its limit and the worst
kind of mutation 199%. Not yet traced: a handoff or move of a directory recalls leases, and a mount's recall waits for the kernel's entry timeouts.
