# CPU time under a light load

## Problem

A worker's cores belong to its pipeline. At 167 calls per second of the [workflow benchmark](workflow-benchmark.md), a server of
`5249ced` used 35% of a core and a mount 23%, on machines with two cores. The target is 15% each. The
[rules for stopped clocks](stopped-client-clocks.md) then added FUSE requests, lease renewals and reads of `/proc`.

## Each change

Six servers and six mounts on one virtual machine with 32 processors, and 167 calls per second on each mount. The variants ran at the
same time, for 6 s, three times. **Other work kept the load average at 173 to 267**, which suppresses some polling and makes all else
more expensive. Only `5249ced` had link-time optimization. The counts are from separate runs.

| | Server, % of a core | Mount, % of a core | `send` per call: server, mount | `sched_yield` per call: server, mount |
|---|---|---|---|---|
| `5249ced` | 24.0, 22.0, 25.6 | 23.5, 22.7, 27.0 | 6.1, 2.2 | 116, 598 |
| With the rules for stopped clocks (`ad0204f`) | 24.1, 22.2, 24.2 | 31.2, 32.3, 31.9 | 8.8, 5.4 | 73, 470 |
| Polling by utilization; also one shard per small directory (`b71985d`) | 19.3, 17.1, 19.2 | 20.6, 18.8, 20.0 | 6.7, 4.7 | 0, 0 |
| Batched renewals and open `syscall` files | 18.4, 19.5, 18.4 | 17.3, 17.1, 17.4 | 5.1, 2.9 | 0, 0 |

So the target is missed under that load. At load averages of 84 to 96, the batches alone took a server from 16.1, 16.6 and 19.9% to
14.4, 14.4 and 20.2%, and a mount from 18.1, 18.1 and 22.6% to 15.6, 15.7 and 21.5%.

### Polling

The loop polled for 1 ms after each FUSE request and log write, and while its last 16 waits were short. But events arrive in bursts, so
most waits are short under any load, and each burst ended with a whole period of polling. Both rules are deleted. A loop now polls while it
has worked for a third of the last 100 ms, and only with 8 or more processors. The mount's reply thread follows the loop.

A threshold of a fifth was too low: on the loaded machine, `sched_yield` still took 6% of a mount's time. A single serial caller no longer
makes the servers poll. Neither that cost nor the effect on peak throughput has been measured on a quiet machine.

### Renewals

After the load had ended, a mount still used 8.6% of a core and sent 380 packets per second; `5249ced` used 0.7%. Each lease is renewed every
0.6 s, with a request to the leader and one to a follower. The first renewal that is due now takes up to 15 others of its shard along.
**The gain shrinks with the cluster:** 115 leases fall on 44 of 48 shards, and on 74 of 120.

Not built:

- One timer for all shards. It saves few more packets, and a call would wait behind a burst of over 100.
- Leases of 4 s. They halve the renewals, and double the wait for a dead client.
- Confirming a renewal by the leader's next regular append. That saves the follower's half of the packets at any size, but the wait
  for a heartbeat can take all of the 0.2 s between a renewal and the end of the lease's use.

### `/proc`

Reading `/proc/TID/syscall` through streams took a sixth of a busy mount's loop, without its waits. The file now stays open. A `stat` at depth 10
without polling took the mount 401, 272 and 724 µs of CPU time before, and 261, 203 and 184 after. `5249ced` answered it from its caches in 27 to 30.

## Cold paths

One mount for 25 workers against a mount for each, side by side for 15 s at a load average of 119 to 136, before the prefetcher:

| | Mutation p50, ms | Mutation p99, ms | `stat` p50, ms | Each mount, % of a core |
|---|---|---|---|---|
| One mount | 7.0, 7.6, 7.9 | 44, 27, 103 | 2.3, 2.2, 2.2 | 20.3, 20.7, 18.4 |
| 25 mounts | 8.3, 8.3, 9.1 | 38, 46, 152 | 2.5, 2.3, 2.7 | 3.1, 3.4, 3.2 |

That worker is never idle for long. After two idle seconds, each directory of a path cost a round trip. `LeasePrefetcher` now requests
their leases in parallel, with the ids from the node table. In the simulator, 18 components after 20 idle seconds take 5.4 instead of 15.0 ms.
It only obtains leases, so no answer depends on its guess. The price is that such a `stat` also reads its path from the caller's
memory. A path that the mount has never resolved stays serial.

## What limits it now

A mount's profile is flat: sending with TLS 14%, waiting and waking 12%, writing FUSE replies 9%, scans of `/proc` 6%, starting renewals 4%,
the caller's working directory 3% and its registers 2%. The cost follows the number of wakeups, 11 per call.

The same holds at the peak. Per operation of the pipeline load with 4 KiB files, 12 servers and four mounts, in one run each at a load
average of 153 to 185, which makes the rates meaningless:

| | FUSE requests | `send`: server, mount | CPU µs with polling: server, mount |
|---|---|---|---|
| `5249ced` | 6.0 | 4.1, 1.9 | 719, 624 |
| `ad0204f` | 9.6 | 6.2, 4.1 | 856, 1,236 |
| Now | 9.3 | 4.1, 2.6 | 612, 837 |

The additional FUSE requests remain, because no sound rule for kernel entry timeouts was found. Leaving only the root's children uncached
would let the mount confirm its leases at the start of each absolute path, but a relative path has no such request.
