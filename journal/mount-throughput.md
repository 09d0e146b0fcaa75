# Throughput of the mounts

## Problem

Four mounts and 64 threads gave 37,500 operations per second at a p99 of 6 ms and 546 µs of CPU. The target with a margin is
46,000, 5 ms and 540 µs. [log-latency.md](log-latency.md) found each mount's event loop saturated.

## Each change

12 servers on a 32-vCPU virtual machine whose host took at most 0.2 processors. New mounts ran for 2.4 s each, in random order, on a
cluster that was up to 25 s old; later runs of a cluster were up to a fifth slower. One more series, with 2 to 5 stolen
processors, gave 20,000 to 32,000 and is left out. The switches are in commit `99df2fd`, which shortened the kernel's rounding
margin to 8 ms beside the short timeouts and had no minimum for their budget.

| Variant | Thousand operations/s | p99, ms | CPU µs per operation |
|---|---|---|---|
| Before | 34.8, 36.1, 36.4, 33.5, 34.4 | 5.9-7.4 | 557-635 |
| Short timeouts for new directories | 35.3, 38.5, 38.9, 36.0, 39.9 | 5.3-7.1 | 513-607 |
| A thread for TLS and the sockets | 38.4, 34.6, 41.0 | 6.4-9.0 | 585-698 |
| Both | 40.0, 43.4, 43.6, 42.1, 42.1 | 6.1-6.6 | 552-599 |
| Both, and two reply threads | 39.3, 35.6, 34.8 | 7.5-10.3 | 639-728 |
| Both, and the loop writes replies that the thread is behind with | 43.5, 37.2 | 5.9, 7.6 | 552, 654 |
| Short timeouts, and the loop writes such replies | 36.5, 38.3, 40.1 | 5.5-6.3 | 520-584 |
| Short timeouts, and two reply threads | 34.5, 38.4 | 8.1, 6.4 | 711, 618 |

The thread trades CPU for throughput: without it the CPU target is met more often, and the throughput stays below ten times
GlusterFS's. It needs 16 processors and busy polling. Handshakes of its connections run on it, because it and the handshake
thread would otherwise post to each other while one of them is being destroyed; a test crashed that way.

A second series (`ce84f6e`, new clusters, 2.5 s) had one round in which the host took less than one processor, and two in which it took 2 to 6:

| On top of both changes | Thousand operations/s (stolen processors) |
|---|---|
| Nothing | 40.4 (0.5), 26.6 (3.7), 26.4 (3.5) |
| The servers' socket thread, from 50% utilization, instead of the polling one | 37.3 (0.1), 21.6 (4.3), 26.8 (2.7) |
| Read leases of 100 ms instead of 20 | 39.6 (0.4), 32.3 (2.2), 23.8 (4.0) |
| 80 `pause` instructions per poll in every process, for the other hardware thread | 40.5 (0.3), 27.1 (3.5), 17.5 (5.7) |
| `nice -10` for the mounts | 38.4 (0.7), 30.2 (2.6), 28.3 (3.1) |
| The loop writes replies that the thread is behind with | 40.2 (0.5), 35.6 (1.6), 27.5 (3.2) |

None was adopted. The rate follows the stolen processors: each costs about a tenth.

## The network thread was removed again

A comparison of the finished code, with runs of 8 s on new clusters, on a faster machine whose host took under 0.1 processors:

| | Thousand operations/s | p99, ms | CPU µs per operation | p99 during a growth at 22,000/s, ms |
|---|---|---|---|---|
| `38ddd52`, before both changes | 47.9, 48.7, 46.6 | 5.8, 5.4, 6.4 | 427, 425, 441 | |
| With the thread (`4cac4ce` adds it) | 53.3, 51.9, 52.2 | 6.8, 5.7, 5.6 | 426, 463, 455 | 147, 319 |
| **Without it** | 49.1, 49.4, 51.0 | 6.3, 5.1, 5.0 | 399, 419, 405 | 21, 83 |

It gains 6% of throughput, and loses in the other three columns. With 16 servers, 28 polling threads leave too few processors for
the callers. The profile in "What limits it now" still has the thread.

## Short timeouts for new directories

A run of 167 operations sent about 245 lookups of directories, 180 of them for the run's own directory, which lives for too
short a time to qualify for [a timeout](fuse-caching.md#directory-entries-in-the-kernel). Now a directory that is looked up again
within 50 ms gets 20 ms, and about 90 lookups remain.

**Correctness.** Only the choice of the duration in `select_timeout` has changed. Every timeout still passes `grant_timeout`: it
lies within the leases of the directory and of its parent, a recall waits until it has started and elapsed, and a late start
is detected as before. `BusyMountTest` checks that another client's `rmdir` waits. The rounding margin stays at 20 ms, although
two ticks of this kernel are 8: `jiffies` lag while the host stops the processor that updates them.

**Cost.** `tar` changes each directory just after it has filled it, and would wait 40 ms every time. So every repeated lookup
earns 40 µs, every wait of a recall is deducted, and timeouts need a balance of 40 ms. Credit expires at the rate of 1,250 lookups per
second, so a mount that is not busy never starts. An `unlink` in a directory ends its timeouts, so they are over at the `rmdir`.

That holds while the 24 removals of a run take 40 ms, as on the disk. With the servers on tmpfs they are faster and `rmdir` waits; the
first credit of 10 µs then covered timeouts for under a tenth of the lookups. On the disk its balance grew, but needed 0.6 s to start.
The second series ran with that credit; 40 µs has not been timed on a quiet host.

## What limits it now

One run of 167 operations at 43,400 operations per second takes a thread 246 ms:

| Part | Count | Mean | Total |
|---|---|---|---|
| Mutations, from the mount's request to the reply: replicated log writes | 82 | 1.2-1.7 ms | 116 ms |
| Lookups and attribute requests to servers | 207 | 0.22-0.31 ms | 49 ms |
| FUSE requests outside the mount's handlers: queues, the reply's write, the caller's wakeup and system call | 680 | 0.11 ms | 76 ms |

- **Processors.** The 12 servers and the 12 threads of the mounts poll, which takes 24 of 32; the load takes 3, and 4 are idle. A
  fourth polling thread per mount loses a seventh. At 24 processors, 540 µs per operation needs 44,400 operations per second.
- **Wakeups.** `guest_halt_poll_ns` is 0 on this machine, so every reply wakes a halted processor through the host. That is 70% of
  the cost of a reply's write, and the reason why stolen time costs so much. FUSE over io_uring is disabled.
- **The p99** is the tail of `create`, a tenth of the operations: two serial log writes and seven FUSE requests, 3.7 ms at the median.

The loop's user time has no large part. Without its polling it is protobuf 14%, the FUSE layer 13%, the node table 10%, passing
work between threads 10%, leases and hints 9%, routing and RPC 9%, the allocator 7%, the content cache 6% and `memmove` 4%. The
guess that it was far above the need was wrong: without the sockets, the loop polled for two thirds of its time at about
20,000 operations per second, where this profile was taken.

Not built:

- Answering the lookup before a create or a rename under a lease on the holder's entries. Each of 12 holders sees three of a run's 41 such
  lookups, so about half would hit, for an estimated 2.5%.
- Answering it, or the one before an `unlink`, without a server because `/proc` shows the system call. The mount cannot tell the last
  component of a path from the others, for which that answer would be wrong.
- An attribute timeout that `notify_inval_inode` revokes would save 100 requests per run. After a pause of the whole machine a caller
  can start the timeout before the mount runs, and `fstat` is then outdated.

The table of names is now 64 hash tables, so a doubling moves a 64th of the names. That stall was not timed again.

## Reads of 1-4 MiB files

Through the page cache the kernel sends READ requests of 128 KiB, allocates pages and copies twice. And the content cache kept
what the kernel had too, so receiving threads wrote to new pages: their page faults were 6% of all samples.

- The first open of a file with one name and 512 KiB to 8 MiB bypasses the page cache, if recent opens began with large reads.
  One small read ends that for the next opens. A second open uses the page cache, so hot files stay there.
- A mount frees delivered content, unless the file is small or has several names.

**Correctness.** Both paths call `OpenFile::read` with the `data_version` of the open, and a freed segment is fetched again or found
outdated, as after an eviction. A descriptor that bypasses the page cache can still be mapped. Taking a lock did not drop such pages, which was
already wrong for files of up to 16 KiB; it does now (`LockDropsTheMappedPagesOfADescriptorThatBypassesThePageCache`).

64 processes, 384 files, new mounts on one cluster; the host took 1.4 to 2 processors (`ce84f6e`):

| Variant | MB/s | CPU s per GB: servers, mounts, readers |
|---|---|---|
| Before | 3,337, 3,345 | 2.5, 2.8, 1.2 |
| Only freeing, and readahead from a large first read | 3,459, 3,381 | 2.5, 2.6, 1.2 |
| Only bypassing, and that readahead | 3,500, 3,905 | 2.3, 2.4, 0.6 |
| **Both** | 4,009, 4,094 | 2.4, 2.3, 0.6 |
| Both, and that readahead (not kept) | 3,806, 4,079, 4,116 | 2.4, 2.3, 0.7 |
| The same with 12 receiving threads instead of 6 | 4,025, 4,094 | 2.4, 2.3, 0.6 |

Alternating with GlusterFS on that machine: 4,278, 4,261 and 4,456 against 1,719, 2,581 and 2,519 MB/s, so the median is 1.7 times
GlusterFS's and the target of 2 is missed. A quiet host gave 4,900-5,300 against 4,600 before, and GlusterFS 2,900-3,050 in other minutes.

**The limit is the processors.** A GB costs 4.0 CPU seconds on the quiet host: AES-GCM 27%, TCP 13%, the reply's copy 9%, readers 9%,
reading blobs 8%, copies around TLS 5%, checksums 2.5%. GlusterFS encrypts nothing. Debian's OpenSSL 3.0 does not use
VAES: it encrypts 3.8 GB/s on one processor, and OpenSSL 4.0 encrypts 10.5. No thread was busy for more than half of the time, and 7 to 9
processors stayed idle.

## `ls -lR`

A traversal of 800 entries spent 94 of 132 ms in `lstat`, and 72 of those in calls that took under 0.25 ms and so probably needed no server:
94 µs for two requests. Keeping the caller's processor from halting with an idle-priority thread changed nothing measurable (91 ms).
