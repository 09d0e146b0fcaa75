# Threads of the mount

## Problem

The client's event loop reads `/dev/fuse` itself and replies asynchronously, so a request changes no thread. With 4
mounts and 64 threads of the pipeline mix, that loop was 88-98% busy. `perf` gave 34% of it to writing replies (13 µs
each, three quarters of it waking the caller), 15% to `send`, 6% to `read` and 38% to user space.

## Options

Thousands of operations per second: 12 servers, 4 KiB files, an otherwise idle 32-core machine, three runs of 6 s. With
the servers on tmpfs the mount is the bottleneck; on the disk, a mutation's 3.5 ms and the tail of `fdatasync` are.

| Configuration | Disk | tmpfs | Mount CPU on tmpfs, µs per operation |
|---|---|---|---|
| One thread | 15.1-17.3 | 19.5-20.1 | 194-200 |
| Two reply threads that sleep when idle (under `perf` on tmpfs) | 16.4-17.2 | 22.5-23.2 | 238-245 |
| **One reply thread; it and the loop poll for 100 µs** | 18.0-19.7 | 27.8-28.9 | 251-257 |
| Two polling reply threads and a polling thread for `send` | 18.9-19.7 | 28.1-29.4 | 323-337 |
| 8 mounts of one thread: the bound for two loops and clients per mount | 14.9-18.3 | 24.3-27.2 | 251-270 |

Sleeping reply threads gain little because the loop then spends its time on `futex` wake-ups. Several clients per mount
were the first guess, but their bound is lower than one polling thread's result, and they would have to share write
buffers and locks. 16 mounts gave 17.6-18.1 on the disk and 22.5-24.2 on tmpfs (two runs, slightly older servers).

That version starts polling only when one loop iteration produces three replies, so a single caller costs no extra
CPU, and never on fewer than 8 processors. It gives 18.1-21.6 on the disk (15.1-17.7 without the thread, 16.4-19.1
without the loop's polling) and 27.6-30.5 on tmpfs, for about 85 µs more CPU per operation on the disk.

No gain: `SCHED_FIFO` for the loop (15.6-15.7), reading at most 4 requests per iteration (14.5-15.1), and, on a busy
machine, a free list for coroutine frames and huge pages. FUSE over io_uring is disabled in this kernel.

## What is left

The target was 35,000 operations per second at a p99 of 7 ms and under 600 µs of CPU. It is missed. On the disk the
machine is 45% idle and the p99 is 19-28 ms against 5.5-6.3 ms on tmpfs, so the next gain is in the servers' log writes.
On tmpfs the loop is 97% busy again, with 4.8 requests and about 2.4 RPCs per operation.
[log-latency.md](log-latency.md) continues from here, with polling in the servers and a longer one in the reply thread.

## Streaming

Requests carry 1 MiB. A 10 GiB file is written at 228-342 MB/s, about half of the limit for three copies on a disk that
took 1.4-2.0 GB/s in the same runs. The mount used 1.7-2.0 s of CPU per GiB and was about half idle. Large `READ` replies have since
got threads of their own: see [data-path.md](data-path.md#reads-through-mounts).
