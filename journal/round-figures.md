# Figures on one machine, with five voters and snapshots

One virtual machine with 32 AMD EPYC cores and one disk, on a host with other tenants. Lists are all runs in order. The builds alternated, always in the order of the columns or rows.
"Stolen" is the time in seconds that the guest's cores waited for the host, from `/proc/stat`. No completed run of hlfs had an error or a wrong answer.

## The main job

The command is that of [five-voter-figures.md](five-voter-figures.md), with the generator of `e10db8b`. The host reported 25, 199 and 311 s of waiting virtual cores for the three rounds.

| | `e10db8b` | `eb74236` | `020d796` |
|---|---|---|---|
| Mutation p50 before the growth, ms | 6.0, 4.8, 5.4 | 6.0, 4.2, 5.1 | 3.7, 17.9, 5.6 |
| Mutation p99 before it, ms | 164, 47, 1,982 | 1,040, 15, 18 | 12, 950, 33 |
| Mutation p50 in the growth, ms | 9.5, 8.0, 12.0 | 6.0, 6.0, 12.9 | 5.8, 17.4, 6.3 |
| Mutation p99 in the growth, ms | 58, 71, 82 | 31, 58, 114 | 188, 438, 51 |
| Duration of the growth, s | 3, 5, 5 | 11, 11, 10 | 9, 13, 12 |
| Moved files per new server, MB/s | 52, 41, 41 | 19, 17, 21 | 23, 16, 18 |
| Cores of the servers before the growth | 6.0, 5.9, 6.3 | 7.6, 7.4, 7.5 | 4.4, 4.9, 4.7 |
| Cores of the mounts before it | 7.5, 7.4, 8.2 | 8.2, 8.0, 9.0 | 7.1, 9.9, 8.9 |
| Stolen | 8, 8, 53 | 15, 14, 149 | 3, 178, 109 |

The move is twice as fast, and the servers need a fifth less CPU time than `eb74236`, which is still 1.3 times that of `020d796`.
**No latency has improved measurably, and `e10db8b` had no run with a steady p99 below 47 ms.** Each build had one run with a tail of a second or more.
`e10db8b` always ran directly after the builds or after runs with 1-4 MiB files, so the disk may have been busy. That is a guess: the order was not varied, and a regression is not excluded.
Its growth has only 3 to 5 s of calls.

### Two further series

`14411ca` against `eb74236`, on two other machines of the type. In the first series each build had its own benchmark scripts, and the old one ran first. The second used the new scripts for both,
in the order new, old, old, new, new, old, old, new.

| | First: `14411ca` | `eb74236` | Second: `14411ca` | `eb74236` |
|---|---|---|---|---|
| Mutation p99 before the growth, ms | 6,357, 1,147, 118 | 42, 42, 13 | 14, 27, 12, 13 | 11, 22, 10, 10 |
| p99 of a sync then, ms | 72, 19, 13 | Not recorded | 3.0, 5.0, 2.6, 2.9 | 2.2, 4.4, 2.3, 2.2 |
| Mutation p50 in the growth, ms | 672, 19, 8.6 | 11, 6.5, 8.6 | 11, 22, 16, 24 | 13, 5.4, 17, 13 |
| Mutation p99 in the growth, ms | 7,602, 152, 116 | 868, 42, 152 | 139, 180, 340, 426 | 299, 33, 360, 307 |
| p99 of a sync then, ms | 83, 11, 10 | Not recorded | 35, 14, 47, 33 | 28, 6.5, 77, 25 |
| Moved files per new server, MB/s | 12, 27, 42 | 26, 24, 18 | 30, 27, 22, 25 | 19, 22, 22, 16 |
| Cores of the servers before the growth | 5.5, 6.1, 5.7 | 6.2, 7.8, 7.0 | 5.4, 6.4, 5.0, 5.3 | 5.6, 6.2, 5.4, 5.1 |

Every recorded window with a p99 above 100 ms had a sync p99 of 10 ms or more, and no other window had. So the tails go with the shared disk's latency, but these runs do not show whether hlfs or another tenant slows that disk.
**The new build's steady p99 was worse in every pair of the first series, and 1 to 4 ms higher in the second.** The suspect is the scheduler, which moves renamed files sooner and does not
observe the disk. Neither the doubled rate nor the lower CPU time of the table above recurred in the second series.

## The archive profile

The same cluster without a preload or a growth: `--new-servers 0 --preload-mb 0 --warmup-seconds 8 --steady-seconds 15 -- --archive-directories 50000`.
This and the following two sections measured `ba25dc8` on another machine of the type. It has the changes of the mount, but not the later ones of the servers.
The host reported 122, 81 and 117 s of waiting cores for the rounds, which also include the source tree and 17-128 KiB.

| | `ba25dc8` | `020d796` | Target |
|---|---|---|---|
| Mutation p50, ms | 3.8, 3.7, 3.8 | 4.6, 4.0, 4.3 | Half: **missed** |
| Mutation p99, ms | 11.8, 11.8, 12.5 | 19.2, 13.7, 15.0 | An eighth: **missed** |
| p50 of all metadata calls, ms | 1.7, 1.7, 1.7 | 2.1, 1.8, 2.0 | |
| Their p99, ms | 9.3, 9.2, 9.5 | 15.2, 11.9, 12.5 | |
| Cores of the servers | 5.5, 5.4, 5.5 | 4.5, 4.4, 4.5 | |
| Cores of the mounts | 6.3, 6.3, 6.2 | 7.2, 6.0, 6.8 | |
| Stolen | 38, 17, 11 | 44, 10, 80 | |

[call-roofline.md](call-roofline.md) explains the floor.

## One process

Twelve servers and one mount. The first four commands are those of `benchmarks/workloads/source-tree MOUNT /usr/include/boost/spirit`. The others use a repository with four packages of Python's
standard library: `cp -al` of `email`, and an import of `email.mime.text` and `asyncio`. At most 1 s was stolen in a run.

| Seconds | `ba25dc8` | `020d796` | MooseFS |
|---|---|---|---|
| `tar -x` | 6.63, 8.91, 8.76 | 6.87, 7.57, 7.33 | 3.46, 3.86, 3.71 |
| `ls -lR` | 1.06, 1.48, 1.25 | 1.12, 1.53, 1.34 | 0.35, 0.39, 0.41 |
| `find` | 0.42, 0.59, 0.46 | 0.40, 0.52, 0.48 | 0.07, 0.07, 0.09 |
| `rm -rf` | 2.32, 3.14, 2.83 | 2.60, 2.31, 2.44 | 0.50, 0.60, 0.60 |
| `git status` | 0.27, 0.34, 0.28 | 0.27, 0.29, 0.27 | 0.13, 0.16, 0.16 |
| `cp -al` | 0.15, 0.16, 0.15 | 0.17, 0.17, 0.19 | 0.04, 0.04, 0.04 |
| Import | 0.73, 0.91, 0.78 | 0.76, 0.84, 0.89 | 0.42, 0.37, 0.38 |

The target of three times the speed is **missed** for each. `tar -x` and `rm -rf` were slower in two of three runs.

## 120 servers grow to 160

Real processes of `ba25dc8`, one run each. Each `hlfs bench` process has 50 library clients at 7 operations per second each, and 500 archived files of 4 KiB. The windows last 8 s.
Figures of servers are the median and the maximum; their sockets were counted on every eighth.

| | 1,000 clients: before | After | 3,000 clients: before |
|---|---|---|---|
| Messages per second that a server receives | 1,403; 2,375 | 1,134; 1,921 | 2,402; 3,412 |
| Requests per second as a leader, those of other servers included | 271; 1,031 | 207; 781 | 531; 1,275 |
| % of a core | 16; 20 | 13; 17 | 16; 20 |
| Sockets of a server | 1,238; 1,241 | 1,314; 1,321 | 3,212; 3,237 |
| Peak memory of a server, MB | 125; 138 | 156; 178 | 245; 275 |
| Sockets of a client; its memory, MB | 119; 4.0 | 159; 5.6 | 119; 3.9 |

Each client connects to every server. With 1,000 clients the busiest leader has 3.8 times the median's requests, against a target of 3. Log writes were not counted.

With 1,000 clients, 8,501 files moved in 32 s, and one follower timed out on its leader. The machine was short of cores: the mutations' p50 and p99 were 29 and 213 ms before the growth,
and 696 and 5,964 in it. With 3,000 clients, 25,200 files moved in 61 s. **Then `hlfs metrics 0` timed out while it connected, which ended that run before its answers were reported.**
The run had used 28 of the 32 cores on average, and the cause was not investigated. The host reported 66 and 36 s of waiting cores.

## The pipeline mix through mounts

Twelve servers, four mounts, and a closed loop of 64 threads (32 with 1-4 MiB) for 6 s. The row of hlfs is `e10db8b`, and for 17-128 KiB `ba25dc8`.
MooseFS is 3.0.117. By default it syncs nothing, has one copy of its metadata and no TLS, and caches for a second; "strict" syncs and has no such caches. GlusterFS 10.3 has its metadata caches.
The host reported 32, 28 and 17 s of waiting cores for the rounds of 4 KiB and 1-4 MiB. At most 9 s were stolen in one of those runs, and 2 to 28 s with 17-128 KiB.

| Size | System | Operations per second | p99, ms | CPU ms per operation |
|---|---|---|---|---|
| 4 KiB | hlfs | 11,429, 11,348, 12,220 | 16, 17, 15 | 1.88, 1.86, 1.75 |
| | `020d796` | 12,416, 11,658, 12,192 | 14, 16, 15 | 1.60, 1.61, 1.55 |
| | `71c9898` | 16,943, 16,831, 17,244 | 16, 18, 16 | 0.72, 0.72, 0.70 |
| | MooseFS | 19,480, 18,259, 19,098 | 12, 14, 13 | 0.81, 0.80, 0.78 |
| | MooseFS, strict | 2,380, 2,210, 2,577 | 69, 81, 67 | 2.18, 2.54, 2.19 |
| | GlusterFS | 3,593, 3,771, 3,926 | 69, 61, 58 | 6.24, 6.01, 5.82 |
| 17-128 KiB | hlfs | 8,934, 6,189, 7,810 | 26, 43, 34 | 2.50, 3.15, 2.79 |
| | `020d796` | 7,320, 6,663, 7,384 | 32, 38, 34 | 2.58, 2.77, 2.67 |
| | MooseFS | 14,644, 16,146, 16,765 | 19, 16, 15 | 1.05, 0.98, 0.94 |
| | MooseFS, strict | 2,158 | 85 | 2.68 |
| | GlusterFS | 2,571 | 101 | 7.48 |
| 1-4 MiB | hlfs | 962, 985, 1,438 | 438, 428, 169 | 9.5, 9.0, 8.9 |
| | `020d796` | 981, 1,034, 1,038 | 446, 346, 414 | 8.8, 8.0, 7.8 |
| | `71c9898` | 924, 976, 982 | 399, 322, 286 | 6.8, 6.4, 6.4 |
| | MooseFS | 1,761, 2,367, 2,877 | 138, 112, 85 | 12.3, 8.6, 7.1 |
| | MooseFS, strict | 363 | 990 | 12.8 |
| | GlusterFS | 1,254 | 122 | 13.1 |

MooseFS gave wrong link counts in three of its nine default runs, and GlusterFS in all five. The target of twice MooseFS's default rate is **missed**: hlfs has 0.4 to 0.65 times that.
With 1-4 MiB, hlfs wrote 255, 258 and 392 MB/s. The disk's limit, single streams and random reads were not measured.
