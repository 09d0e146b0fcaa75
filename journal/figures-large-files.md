# Figures of 0.1.0: large files and skewed loads

The figures, commands and designs here are those of `5249ced` and earlier. [docs/performance.md](../docs/performance.md) has the current ones.

12 servers on machine A of [figures-small-files.md](figures-small-files.md), with three replicas, syncs, TLS and checksums. Lists are three
runs in order: writes and migrations at `f96fb98`, and the rest at `9a11946` unless stated. MB is 10^6 bytes, before replication.

The **limit** is a third of the fastest of three ways to write durable files for 2 or 3 s (`benchmarks/disk_limit.py`),
measured beside the run. The disk serves one request at a time, and falls to a fifth of its rate after about 13 GB of writes
([rebalance-pacing.md](rebalance-pacing.md#part-4-moving-large-files)). So leave 30 s between runs that write much.

## Files of 1-4 MiB

```sh
benchmarks/data_path.py --seconds 4 --cases data interference
benchmarks/data_path.py --cases mount-reads --read-files 384 [--peer-mounts M0 M1 M2 M3]
```

| Measurement | MB/s | Target |
|---|---|---|
| Limit | 689, 854, 785 | |
| Write | 603, 687, 627 | 80% of the limit: 88%, 80% and 79.8%, so **missed** once |
| GlusterFS 10.3, read through mounts | 2,131, 2,874, 2,847 | |
| Read through mounts, alternating with GlusterFS | 5,007, 5,142, 4,903 | Twice GlusterFS: **missed**, at 1.8 times |
| Read through the library, without a client cache | 6,308, 6,304, 6,667 | The same: met, at 2.2 times |

Through mounts, 64 processes read each file once through each of three mounts. Most reads come from the servers' page cache,
so processor time decides: AES-GCM takes 27% of it, and GlusterFS encrypts nothing
([mount-throughput.md](mount-throughput.md#reads-of-1-4-mib-files)).

Saturating writes delay mutations, because a log write waits in the same device queue. At `8d8df3c`:

| 4 KiB creates at 2,000/s | p50, ms | p99, ms | The writers, MB/s |
|---|---|---|---|
| Alone | 1.0, 0.8, 0.9 | 2.8, 2.3, 2.6 | |
| Beside 64 bulk writers | 7.7, 9.0, 8.2 | 28, 33, 41 | 425, 504, 485 |

## Migration of an archive of 1-4 MiB files

12 servers grow to 16, and about 1.3 GB move. The whole run includes the start of the new servers. The middle is from 10% to 90% of
the bytes.

```sh
options="--preload 2048 --preload-size 1M-4M --settle 30"
benchmarks/run_experiment.py growth $options --rate 0 --workers 64 --measure-disk -- --no-verify
benchmarks/run_experiment.py growth $options --rate 19000 --workers 512 --seconds 3 --warmup 3 -- --no-verify
```

| Measurement | Result | Target |
|---|---|---|
| Limit | 908, 924, 842 MB/s | |
| No load, whole run | 611, 515, 420 MB/s | 70% of the limit: **missed**, at 67%, 56% and 50% |
| No load, middle | 628, 543, 461 MB/s | |
| The device was busy for | 1.7 of 2.1 s, 2.4 of 2.6 s, 2.6 of 3.0 s | |
| The old copies were removed after | 7.5, 7.9, 8.0 s | |
| At 19,000 operations/s, whole run | 189, 202, 210 MB/s | 5 times GlusterFS's 36: met |
| p99 before → during those runs | 4.9 → 14.7, 4.5 → 14.8, 4.5 → 12.5 ms | |
| The same for mutations | 6.1 → 17.7, 5.4 → 17.9, 5.2 → 14.6 ms | |

The device limits the idle run. Sources and destinations share it here, so it reads one byte for every three that it writes;
the rest of the time is mostly the start of the servers. Removals wait for an idle disk and are not in these rates.

Under load the blobs delay every log on that disk, and the p99 triples. `hlfs rebalance limit` trades rate for latency.
GlusterFS's 36 MB/s were measured on another day, under the 930 operations per second that it serves with such files.

## One large file

```sh
benchmarks/data_path.py --cases stream --gib 10
```

The **sustained limit** is a third of the rate at which the disk takes the same 30 GiB.

| 10 GiB through a mount | Result | Target |
|---|---|---|
| Write | 319, 324, 280 MB/s | |
| Sustained limit; the write's share | 246, 280, 299 MB/s; 130%, 115%, 94% | 70%: met |
| Limit; the write's share | 754, 727, 780 MB/s; 42%, 45%, 36% | 70%: **missed** |
| Peak memory of the writing mount | 99, 102, 99 MiB | Bounded: met |
| Read through another mount, from the disk | 452, 932, 960 MB/s; 74-79 MiB of memory | |

No writer holds this disk's short-term rate for 30 GiB. Shares above 100% show how much its rate depends on the preceding
writes. With the servers on tmpfs, a stream reached 776 MB/s at `3bc5f71`.

## Skew

[skew.md](skew.md) discusses the figures. The last two rows are from earlier builds, and the last from a busy machine.

```sh
benchmarks/run_experiment.py links --seconds 4 -- --no-verify
benchmarks/run_experiment.py skew --seconds 4 --workers 256 -- --no-verify
benchmarks/run_experiment.py link-move --seconds 3 -- --no-verify --timeout 200
benchmarks/run_experiment.py directory-handoff --seconds 3 -- --timeout 200
```

| Measurement | Result | Target |
|---|---|---|
| Median link, a million links against one | 0.86, 0.81, 0.83 | 1.2: met |
| Median stat, a million links against one | 0.96, 0.96, 0.97 | 1.2: met |
| Median lookup, missing against existing | 0.99, 1.00, 1.00 | 1: met |
| Creates/s in many directories | 110,600, 113,500, 105,400 | |
| Creates in a directory of a million entries that is being listed, against those | 1.02, 1.06, 1.03 | 1: met |
| The longest listing of that directory under creates | 2.6, 2.3, 2.6 s | |
| Drain of the server of a file with a million links, at 1,500 operations/s | Moved and all pointers repaired in 19.5 s; p99 1.6 ms before, 5.9 during (`71b8a94`) | Finishes |
| Growth under a directory of a million entries, at 1,500 operations/s | 266,126 files moved in 117 s; p99 31 ms before, 74 during | Finishes |

Both rebalances ended without an error and with a clean `fsck`.

## Recursive delete

`hlfs rm -r` of 40,000 files on 12 servers. The target is 20,000 names per second.

| Tree | Names/s |
|---|---|
| 200 directories; machine B, `abea956` | 79,300, 85,800, 84,500 |
| One directory; a busy machine, an earlier build | 44,200, 49,200, 40,000 |
