# Log writes and wakeups

## Problem

With 64 closed-loop threads on 4 mounts, throughput is the inverse of latency, and the machine was 40% idle. The
scheduler's statistics (`/proc/PID/task/*/schedstat`) showed where the time went: the 12 log threads ran for 1.3 cores and
waited for a processor for another 0.8-1.1, and each log write took four wakeups (the log thread, its write, its sync, the
protocol thread). The protocol threads slept and woke 30,000 times per second. In a virtual machine a wakeup of a halted
processor costs its sender 10-15 µs and its receiver several times that.

## The disk alone

Twelve threads overwrite 4 KiB with `O_DIRECT` and sync; one run of 0.7 s each, on a noisy machine.

| Method | Syncs per second | p50, µs | p50 with one thread, µs |
|---|---|---|---|
| `pwrite`, `fdatasync` (first and last run) | 11,127; 15,033 | 939; 749 | 195; 155 |
| `pwritev2` with `RWF_DSYNC` | 16,370 | 697 | 140 |
| io_uring, a write linked to a sync | 11,481 | 887 | 248 |
| io_uring, a write with `RWF_DSYNC` | 19,556 | 549 | 190 |

A linked sync runs on one of io_uring's worker threads, so it saves nothing. With `RWF_DSYNC` the kernel issues the flush
from the completion, on the processor that took the interrupt. A wrong guess: that the update of the segment's `mtime`
adds an inode write to each sync. It adds 0.05-0.2.

## Options

12 servers, 4 mounts, 64 threads, three alternating runs of 3 s on an otherwise idle 32-vCPU virtual machine. Its host took
up to three processors in some runs, which explains most of the spread. The switches are in commit `76d8bdc`.

| Log write | Polling | Thousand operations/s | p99, ms | CPU µs per operation |
|---|---|---|---|---|
| A thread | none | 15.9, 17.1, 20.1 | 31, 19, 15 | 867, 829, 751 |
| A thread | 100 µs | 23.2, 19.0, 24.0 | 19, 14, 17 | 787, 857, 754 |
| A thread | 500 µs | 31.3, 23.8, 27.5 | 6.5, 11, 7.8 | 683, 836, 741 |
| A thread | 500 µs without `sched_yield` | 28.5, 15.3, 27.3 | 7.9, 19, 9.5 | 738, 1,190, 761 |
| A thread with `RWF_DSYNC` | 500 µs | 22.3, 25.8, 28.7 | 12, 8.8, 7.2 | 888, 776, 722 |
| io_uring | none | 25.4, 21.4, 24.2 | 7.5, 9.5, 8.1 | 605, 673, 624 |
| io_uring | 500 µs | 31.6, 28.2, 26.4 | 6.3, 8.0, 8.7 | 627, 686, 724 |
| io_uring, 3 batches in progress | 500 µs | 28.2, 25.6, 26.4 | 7.6, 8.4, 8.6 | 688, 744, 718 |
| io_uring, not on the interrupt's processor | 500 µs | 25.0, 27.6, 31.3 | 9.0, 8.5, 6.5 | 752, 700, 629 |
| A thread, on tmpfs | 500 µs | 33.6, 27.1, 31.7 | 5.1, 7.2, 5.7 | 635, 736, 656 |

Asynchronous writes alone gain 35% and halve the p99; polling alone gains 60%. Several batches in progress lose: the disk
has one queue and is the shared limit, so more, smaller writes only lengthen each one. The stalls on the processor that takes
the disk's interrupts are gone with the log threads, so benchmarks no longer need `taskset`.

## AIO instead of io_uring

Linux AIO with `RWF_DSYNC` takes the same path through the kernel, and works where io_uring is switched off (Docker's default
profile, `kernel.io_uring_disabled`). Without polling it gave 24.4, 24.6 and 24.0 thousand operations per second, as io_uring
had. `RWF_NOWAIT` keeps the protocol thread from blocking; a write that would block goes to the log thread, as do all
writes on tmpfs. An error is never repeated, because it may be the sync's.

## When to poll

Polling after every event would cost an idle server 500 µs per heartbeat. The loop polls only while its recent waits were
shorter than 500 µs on average. At the benchmark's peak that costs almost no CPU per operation, because polling replaces
wakeups. At a tenth of the peak, a server can still occupy a core; `--no-busy-polling` is for machines where that matters.

| Variant, with AIO | Thousand operations/s | p99, ms | CPU µs per operation |
|---|---|---|---|
| No polling | 24.4, 24.6, 24.0 | 9.0, 9.0, 9.7 | 608, 603, 597 |
| A pause after every yield of over 500 µs | 28.4, 29.1, 27.7 | 12, 8.8, 10 | 673, 656, 674 |
| The same with a limit of 3 ms | 29.8, 28.4, 28.9 | 9.4, 10, 9.4 | 668, 694, 683 |
| No pause | 30.5, 31.8, 31.2 | 8.0, 7.5, 8.5 | 634, 609, 616 |
| A pause, and no reply thread in the mount | 20.8, 20.1, 23.1 | 11, 12, 9.4 | 781, 802, 703 |
| A pause, and a reply thread that polls for 500 µs instead of 100 | 33.9, 28.4, 35.1 | 6.5, 9.0, 7.4 | 598, 703, 577 |

A thread that has yielded to a busy one waits for a whole time slice, whereas a sleeping one would preempt it. So some
pause is needed on a loaded machine, but one after every long yield cost 8%: the host's preemptions look the same. Polling now
pauses only while long yields take more than 5% of the time.

## I/O threads: no gain

With the servers on tmpfs the rate is about the same as on the disk, so the mounts' loops are now the limit: about 135 µs
per operation, of which `send` is 28, reading requests 13, `recv` 7 and user space 75, with no function above 2%. Commit
`da4b8e6` moves TLS and the sockets to a second thread. The host was busy during these runs, so each is listed with its
steal time in processor-seconds; a run with its setup takes 9 to 12 s. Some runs of each row still had huge pages.

| Variant | Thousand operations/s (steal time) |
|---|---|
| Mounts without a network thread | 35.2 (1), 34.3 (1), 31.8 (1), 27.5 (15), 27.7 (15), 17.0 (29) |
| Mounts with a network thread beside the reply thread | 37.2 (3), 29.4 (8), 30.3 (13), 23.6 (19), 25.9 (34), 10.9 (75) |
| Mounts with one thread for both | 29.9 (7), 21.4 (22), 13.6 (32), 17.9 (33), 10.7 (50), 2.2 (145) |
| Library peak without one | 61.3, 90.2, 100.5, at 170-202 µs |
| Library peak, servers with a polling network thread | 102.5, 93.5, 88.0, at 228-259 µs |

One run suggests 8% for the mounts on a quiet host, for three more busy cores and 10-25% more CPU per operation. That would
miss the CPU target, so neither was adopted.

With these changes, parallel commit, read leases and [less CPU per operation](cpu-per-operation.md), a quiet host gives 37,200 to
38,200 operations per second, against 16,100 to 17,100 for the tag `baseline`.

Not tried: short kernel timeouts for run directories, which would save an estimated tenth of the FUSE requests and delay
their next rename by 40 ms, and a comparison of the network thread on a quiet host. [mount-throughput.md](mount-throughput.md)
has since adopted both.

## Stalls

Logging every loop iteration of over 2 ms, and matching it with `perf` samples, found two causes besides the host. Huge pages
for the heap stalled a thread for 2-20 ms per fault ([cpu-per-operation.md](cpu-per-operation.md)), and were dropped. A mount
stalls for up to 55 ms when one of its large hash tables doubles, which happens a few times in its life and is left as it is.
