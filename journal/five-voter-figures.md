# The main job with five voters

Three alternating runs of each build, on one machine with 32 virtual cores whose host had other tenants. No run had an error or a wrong answer.

```sh
benchmarks/run.py workflow-growth --servers 12 --new-servers 4 --clients 8 --workers 256 --rate 5000 --link-mbit 0 --preload-mb 1600 \
  --warmup-seconds 10 --steady-seconds 20 --move-seconds 60
```

The old build is `7338aa0`, with three voters. The new one has five, and also leases on demand, write delegations and the early lookup of a target. These runs do not
separate their effects.

## All servers on one disk

| | `7338aa0` | `03e5bc6` | `63371f4`, an earlier series |
|---|---|---|---|
| Mutation p50 before the growth, ms | 3.6, 5.7, 4.5 | 6.3, 7.2, 4.0 | 5.5, 4.1, 4.0 |
| Mutation p99 before it, ms | 12, 33, 35 | 96, 516, 14 | 55, 13, 14 |
| Mutation p50 in the growth, ms | 4.4, 13.8, 5.0 | 16.1, 27.9, 11.3 | 10.8, 9.0, 8.2 |
| Mutation p99 in the growth, ms | 24, 1,278, 27 | 1,081, 795, 852 | 64, 54, 102 |
| Moved files per new server, MB/s | 21.1, 20.8, 21.0 | 25.0, 20.9, 21.6 | 20.8, 21.1, 21.3 |
| Cores of the servers before the growth | 4.1, 4.1, 4.2 | 6.0, 6.3, 7.7 | 8.3, 7.7, 7.8 |
| Cores of the mounts before it | 6.5, 6.9, 7.1 | 7.5, 7.7, 7.8 | 8.9, 7.9, 7.8 |

## The data on a tmpfs

| | `7338aa0` | `c3d9de5` |
|---|---|---|
| Time that the virtual cores waited for the host, s (2 to 13 in the first two columns above) | 342, 37, 247 | 306, 274, 143 |
| Mutation p99 before the growth, ms | 72, 23, 12 | 61, 37, 24 |
| Mutation p99 in the growth, ms | 63, 17, 58 | 54, 69, 24 |
| Moved files per new server, MB/s | 21.2, 32.4, 16.3 | 17.9, 19.1, 26.7 |
| Cores of the servers before the growth | 5.9, 5.1, 4.8 | 8.0, 8.2, 8.1 |

## Reading

The new build is slower on one shared disk, and its servers need 1.5 to 1.9 times the CPU time. The tails of about a second hit both builds, but the new one in every run
of its series. None occurred on the tmpfs, so the guess is that the disk stalls, and that five logs per shard reach its limit sooner than three. Nothing recorded
the disk's latency. The tmpfs series followed the host's contention, and ranks neither build.

Leases on demand were expected to remove most of the p99. No such gain is visible here. Next: the new build with three voters, and the syncs per mutation.

## Three and five voters in one build

`03e5bc6`, three alternating runs. The host was contended in three of the six. [round-figures.md](round-figures.md) has later builds.

| | Three voters | Five |
|---|---|---|
| Mutation p99 before the growth, ms | 11, 11, 12 | 13, 119, 12 |
| Mutation p99 in the growth, ms | 20, 22, 54 | 39, 37, 49 |
| Moved files per new server, MB/s | 18.9, 28.8, 22.7 | 22.6, 16.4, 21.0 |
| Cores of the servers | 3.9, 3.9, 4.4 | 7.0, 7.3, 6.2 |
