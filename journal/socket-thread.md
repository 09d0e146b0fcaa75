# The socket thread

At the library's peak the 12 protocol threads were saturated while 9 of 32 processors were idle. `send` took 17% of such a
thread, a third of that to wake the receiver, `recv` 5% and TLS 7%. A permanent network thread had been rejected
([log-latency.md](log-latency.md)): it polls, and adds two handoffs to every message at any load.

So a server passes this work to a second thread only while its event loop is saturated. The **saturation** is the share of
the last 20 ms that went to iterations of at least 500 us. From 50%, the frames of one iteration become a **write job**
(encrypt, `send`). From 90%, a ready socket also becomes a **read job** (`recv`, decrypt, parse frames), while the loop keeps
`epoll`. Below that the thread sleeps or does not exist, and a machine with fewer than 8 processors never uses it.

## Results

12 servers and 1,536 workers for 10 s, as in `run_experiment.py steady`, on a 32-vCPU virtual machine that ran nothing else.
Each group of rows is one fresh machine. Times are us per operation. The last column is the time that all virtual processors
waited for the host, in seconds, during the whole run or pair of runs. Most variants ran once, and
two runs of one variant differ by up to 5%.

| Variant | Operations per second | Protocol threads, user + system | Socket threads | Host wait |
|---|---|---|---|---|
| No second thread | 113,034, 108,018 | 80 + 25, 82 + 29 | | 1.6, 1.4 |
| Only `send` (`330d254`), from 70% utilization | 122,647, 121,373 | 81 + 15, 80 + 18 | 18, 21 | 1.9, 0.5 |
| The same from 90% | 127,456 | 77 + 15 | 16 | 1.9 |
| Second machine (`be77d9e`): no second thread | 117,523 | 77 + 23 | | 26 |
| Read and write jobs from 90% utilization | 117,160 | 75 + 22 | 28 | 26 |
| The same from 70% | 122,885 | 61 + 21 | 37 | 12 |
| From 90%, and in the load generator too | 129,221 | 69 + 20 | 28 | 4.8 |
| From 90%, 8 clients instead of 16 (`--clients-per-thread 1`) | 136,172 | 67 + 17 | 25 | 8.9 |
| Third machine (`a3ea2d3`): jobs by saturation | 121,927 | 75 + 19 | 31 | 8.9 |
| **The same, and no polling above 50% saturation** | 127,129 | 73 + 13 | 32 | 5.5 |
| Polling, and an iteration is long from 200 us | 131,202 | 63 + 16 | 30 | 3.1 |

The thread gains about a tenth. These runs do not show that read jobs add to that; they are kept because they take
`recv` and decryption from a thread that leads two shards. The last row's client and background threads were a tenth faster
too, so its gain is probably the host's, and the threshold stayed at 500 us.

**Utilization was the wrong trigger.** Batches shrink with the load, so at 65,000 operations per second a loop is still often
90% busy. The jobs then raised the p50 from 1.4 to 1.8 ms and the p99 from 11 to 16 ms. With the saturation as the trigger, the
same load gives 1.3 and 12 ms, and the socket threads take 3 us per operation instead of 15.

**The benchmark keeps its 16 clients.** With one client per thread a worker reads only what its own client wrote, which is
an easier workload.

## What limits it now

The target of 138,000 operations per second is missed. At 127,129 the process times add up to 198 us per operation, which is 25
of the 31 processors that hlfs uses, and 5.5 processors are idle:

| Threads | us per operation | Processors |
|---|---|---|
| 12 protocol threads | 86 | 10.9 |
| 8 client threads | 47 | 6.0 |
| 12 socket threads | 32 | 4.1 |
| Writing buffers to the memtables | 21 | 2.7 |
| Flushes and compactions | 12 | 1.5 |

The protocol threads are 91% busy without polling, so they would end at 140,000, and the machine at 157,000. Their time depends on
the host more than on any change tried here: one binary took 54 us of user time per operation and 79 us four minutes earlier.
In the fast period, on tmpfs and for 5 s, it reached 163,443 operations per second without the thread and 178,037 with only `send`
on it. The virtual machine has no hardware counters, so it is an inference that the difference is the host's shared cores and caches.

The profile of the protocol threads is flat: the largest function of hlfs, the row cache's lookup, has 2.9%. Two attempts on
it gained 1-2% together (90.4 and 91.3 us before, 90.5 and 88.9 us after, side by side):

- Intents, markers, staged and commit records enter the row cache only when one of them is read. They are never cached once
  applied, and the unread writes follow the read ones in log order, so a read sees the latest write or the applied row. Kept.
- Commands were applied from views of the log entry, without protobuf's copies (`40b693b`). Reverted.

Huge pages for the heap gave 124,689 against 121,373 and 122,647, so they stay off.

## Memory of an idle server

After 10 s at 4,000 operations per second and 75 s without load, four servers had 56 to 72 MiB resident. jemalloc's statistics
showed 15 MB in the caches of idle threads, and 16 MB of RocksDB blocks: a reload of a resident table had passed the blocks
of deleted inline content. A disk thread now ends after 3 s without work (48 to 74 MiB), and a scan of a whole table does not fill
the block cache (45 to 57 MiB, of which 21 are the shared code). A thread ends only if it finds the queue empty, and lowers
the thread count under the same lock, so the next job starts another.

## Why it is correct

The protocol sees the same `Connection`: each direction delivers a prefix of what was sent, in order and once.

- **One owner.** The TLS session, the parser, the socket and the frames being written are a stream's transfer state. Only the
  loop counts jobs, and it touches that state only at a count of zero; with a job outstanding, further work becomes a job
  too, whatever the saturation. A read job never uses the outgoing frames, so the loop may refill those while no write job
  runs. Both handoffs pass through the mutex of `EventLoop::post`.
- **Order.** One thread runs the jobs in the order of their submission, and the loop runs their completions in that order. A
  read on the loop needs a count of zero, so every earlier message has been delivered. New frames wait in a second queue,
  which replaces the first only when that is empty; a partial `send` leaves its ciphertext in the session.
- **No lost wakeup.** `epoll` is level-triggered. Reading pauses at two outstanding jobs, and each completion resumes it. The
  completion of a write job waits for a writable socket if bytes remain, and otherwise schedules the queued frames.
- **Closing.** `close()` stops the watch and the delivery at once. If jobs are outstanding, a last job sends what is queued
  and closes the socket, so a descriptor is never reused under a job. Completions own the stream, so the loop destroys it. A
  failed read is remembered in the transfer state, so a second job cannot parse past a corrupt frame.
- **Bounds.** A connection has at most two reads of 256 KiB undelivered. Queued bytes include those of a write job.
- **Leases** are checked before a reply is queued, and a message could always be delayed after that.

`SocketThreadTest` covers a close from either side during a job, a full socket, and a saturation that crosses the threshold
in both directions. It passes under ThreadSanitizer.
