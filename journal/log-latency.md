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
up to three processors in some runs, which explains most of the spread. The switches are in commit EXP1.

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
