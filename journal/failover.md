# Failover at peak load

The target: after `kill -9` of one of 12 servers under a closed loop of 1,024 workers, throughput is back at 90% within 3 s.
It was missed in two of three runs, and the longest stall was 3.2 s. The runs below are `run_experiment.py failover` on one
32-core virtual machine whose speed varies, so only ratios within a run mean anything.

## The stall: the lease wait followed the election

A new leader waited one directory lease (2 s) from its own election before any `rmdir`, rename or `chmod` of a directory.

| Option | Longest stall | Result |
|---|---|---|
| Wait from the election | 3,342 ms | Before |
| Wait from the old leader's last possible grant | About 2.9 s, computed | Not built. It can grant for 855 ms after its last contact, which is nearly until the election |
| End every lease 2 s after the leader's last contact with a majority, and wait from that contact | 1,999 to 2,163 ms in five runs | Chosen |
| Clients surrender their leases to the new leader | About 1.2 s, computed | Not built. The leader must know all holders, so it would log each new one, and one idle holder restores the whole wait |

Each vote carries the time since the voter last heard from a leader. Every majority that answered the old leader contains a
voter of the election, so the latest of these times bounds the old leader's last contact. A lease is shorter by the age of
that contact, up to a tenth on an idle shard. After a leadership transfer or a restart the contact is recent, and the wait is
as long as before.

A leader skips the wait if its shard has no directory. That was wrong for a shard whose first directory had just arrived:
the old leader had served it from a resolution that was not durable, so its successor found only an intent, and removed the
directory under a valid lease. A shard with any intent now waits too (`InheritedLeaseScenario`).

## The plateau: one thread leads two shards

The shorter stall did not meet the target. One run of 12 s before and after the kill, on tmpfs and without busy polling:

| Seconds after the kill | Operations per second | Protocol thread of the new leader | The other ten |
|---|---|---|---|
| -14 to 0 | 71,800-92,400, mean 82,100 | 90-96% | 88-98% |
| -0.2 to 0.8 | 25,900 | 50% | 48-54% |
| 0.8 to 1.8 | 42,100 | 83% | 71-74% |
| 1.8 to 11.8 | 58,100-71,900, mean 65,500 | 99-100% | 86-98% |

Throughput reaches its new level within 2 s and stays there, at 80%. The median latency falls from 7.1 to 5.4 ms while the
p99 doubles: the workers queue at one server. Its profile has no recovery work. Raft and the replica's own functions take
2%, and the rest is the same requests and row lookups as before, for two shards.

Names are hashed evenly and a shard has one leader, so one of 11 threads must serve two of 12 shards. If it is saturated
before and after, and leading costs L and following F, then L + 2F = 1 and 2L + F = 1 / 0.8, so L = 0.5 and F = 0.25. A run can
still meet the target by noise, if the shared disk is the limit: one did that varied between 41,000 and 69,000 before the kill.

Wrong guess: the deletion of orphans, which begins 10 s into a run, near the time of the kill. With the kill at 14 s the
plateau is still there.

| Option | Why it was not built |
|---|---|
| Move another leadership off that server | Any other server would then lead two |
| Postpone applying the entries of its third replica | It would pass a 6 s measurement, until the 64 MiB backlog is full, and then stall |
| Several shards per server, with different followers | By the same model it takes three. Each shard's batches shrink, and transactions span more shards |
| A protocol thread per replica | This removes the limit where cores are spare, but the log, the connections and the simulator assume one thread per server |

## With a socket thread

The same kill under 1,024 workers, 4.2 s into a run, on an otherwise idle machine; one run each, in thousands of operations
per second. [socket-thread.md](socket-thread.md) describes the variants.

| Variant | The four seconds before | The second of the kill and the next | The four seconds from 1.8 s after it | Ratio of the means |
|---|---|---|---|---|
| No second thread | 110, 129, 118, 106 | 46, 47 | 76, 97, 77, 92 | 74% |
| `send` on a second thread | 112, 131, 114, 100 | 46, 70 | 95, 102, 92, 98 | 85% |
| TLS and `recv` too (another machine) | 122, 134, 131, 117 | 50, 68 | 121, 94, 114, 99 | 85% |

The plateau rises from 86,000 to 107,000. In the last run the second from 1.8 s has 96% of the earlier mean, which meets the
benchmark's criterion, but the mean of those seconds does not. What remains cannot leave the thread: with all sockets elsewhere,
the protocol threads need 61 to 63 us of user time per operation. By the profile about nine tenths of that is a leader's work, so a
thread with two shards takes about 10 us of every operation, and one processor ends near 100,000 to 110,000 operations per second.
90% of 126,000 needs a second protocol thread, which was not built.

The lease wait is unchanged. It ends 2.1 s after the kill, and so does not decide the 3 s target.

On a faster machine the finished code had 156,000 and 162,000 operations per second before the kill, and 100,000 and 113,000 afterwards.
The plateau was the predicted one, so a higher peak lowers the ratio.
