# Local clusters

`hlfs cluster start` has to be repeatable after any interruption, beside other clusters.

- **Ports.** Port 0 gives an ephemeral port, which an outgoing connection can take while the server is stopped. The
  command takes consecutive ports outside that range from a random start. It binds each without `SO_REUSEADDR` and sets
  the option afterwards, so its server can listen while a concurrent command cannot reserve the port.
- **Process ids.** A pid file counts only if that process runs hlfs on this directory, and signals go through a pidfd.
  `kill -9` returns before its target releases its lock and port, so a process with a pending SIGKILL is awaited.
- **Creation.** A marker file ends it permanently. Without one, a cluster whose directories were all emptied would come
  back as a new, empty file system.
- **Return.** A start waits up to 10 s beyond the first service for all replicas to recover. Under the restart rule, a
  server that is killed before its peers have probed it blocks their shards.

## The emulated guest on a busy machine

At a load average of about 100 on 32 cores, servers in the Linux 6.1 guest exceeded their connection timeouts. One run each of
`test_mount_directory_times.py`:

| QEMU options | Test time in the guest | Real time, with the boot |
|---|---|---|
| `-smp 4` | 183 s | Over 224 s |
| `-smp 1 -cpu Westmere` | 151 s | 184 s |
| `-smp 1 -icount shift=0,sleep=off` | 6 s | 153 s |
| `-smp 2 -icount shift=0,sleep=off` | No output | Stopped after 240 s |

The runner uses one processor and `shift=1`, which halves the real time of tests with a fixed duration. One processor exposes fewer
races, so `GUEST_CPU_COUNT` remains for an idle machine.
