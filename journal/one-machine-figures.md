# One machine, beside `5249ced` and GlusterFS

**Through mounts, `f2af3c7` has 51% of the throughput of `5249ced` with 4 KiB files, and 76% with 17-128 KiB.** The earlier `019af23` had 37% and 62%.
Both miss all targets against GlusterFS. **The library's peak fell from 122% of that of `5249ced` to 93%,** because of the eight shards per server.

## Method

An otherwise idle virtual machine has 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and one virtio disk with ext4. It runs 12 servers, 4 mounts and the
load. hlfs has its default settings and a fresh cluster for each run. GlusterFS is Debian's 10.3 with 4 x 3 bricks and its metadata caches, and
a fresh volume for each round of three sizes.
`PROGRAM` is the external generator of the pipeline mix ([benchmarks.md](../docs/internals/benchmarks.md#experiments)), a closed loop of 64 threads.

```sh
benchmarks/run_experiment.py steady --posix-load PROGRAM --seconds 8
benchmarks/run_experiment.py steady --posix-load PROGRAM --seconds 8 -- --file-size 17K-128K
benchmarks/run_experiment.py steady --posix-load PROGRAM --seconds 6 -- --file-size 1M-4M --threads 32
benchmarks/run_experiment.py steady --workers 1536 --seconds 8    # the library
```

GlusterFS runs add `--peer-mounts` and `--peer-pids`. The measurements are shorter than the 10 s after which hlfs deletes unlinked files and moves
renamed ones, so they contain little of that work. CPU time counts servers and mounts, with their polling. **Stolen** is the mean number of
processors that the host withheld during the whole command, setup included.

## With eight shards and predicted operands: `f2af3c7`

The order was `5249ced`, GlusterFS, `f2af3c7`, three times.

| Files | System | Operations per second | p99, ms | p99.9, ms | CPU µs per operation | Stolen |
|---|---|---|---|---|---|---|
| 4 KiB | `5249ced` | 35,808, 35,446, 36,822 | 5.7, 6.4, 5.9 | 9, 10, 9 | 576, 580, 560 | 0, 0.1, 0.1 |
| | **`f2af3c7`** | 19,494, 18,253, 17,502 | 9.2, 9.8, 11.0 | 14, 14, 17 | 1,055, 1,117, 1,140 | 0, 0.2, 0.6 |
| | GlusterFS | 3,882, 3,516, 4,063 | 62, 66, 57 | 208, 92, 75 | 5,640, 6,449, 5,852 | 0.1, 0.6, 0 |
| 17-128 KiB | `5249ced` | 15,011, 15,446, 12,418 | 25.7, 25.8, 36.4 | 31, 31, 57 | 1,485, 1,443, 1,624 | 0.2, 0, 0.1 |
| | **`f2af3c7`** | 11,629, 11,290, 11,337 | 28.7, 29.8, 29.6 | 35, 36, 36 | 1,785, 1,756, 1,758 | 0.2, 0.3, 0.2 |
| | GlusterFS | 3,443, 2,608, 3,514 | 69, 98, 65 | 336, 446, 421 | 6,315, 7,316, 6,327 | 0.1, 2.1, 0 |
| 1-4 MiB | `5249ced` | 1,439, 1,639, 1,393 | 161, 179, 179 | 360, 355, 335 | 9,731, 8,016, 8,720 | 0.1, 0, 0 |
| | **`f2af3c7`** | 1,708, 1,589, 1,533 | 142, 176, 151 | 322, 420, 265 | 7,061, 7,469, 7,973 | 0, 0.1, 0.2 |
| | GlusterFS | 1,154, 1,136, 1,106 | 118, 135, 185 | 149, 164, 391 | 16,976, 14,404, 13,996 | 0.1, 1.0, 0 |
| 4 KiB, library | `5249ced` | 121,098, 121,093, 125,712 | 51, 54, 63 | 68, 70, 101 | 162, 162, 156 | 0.4, 0.4, 0.1 |
| | **`f2af3c7`** | 122,869, 105,918, 112,944 | 86, 123, 87 | 154, 328, 258 | 151, 158, 159 | 0.1, 0.1, 0.4 |

No run of hlfs had an error, a wrong answer or an fsck violation. GlusterFS failed one `link` of a setup with `ENODATA`, and had wrong link counts in every
run: 49-93 with 4 KiB, 45-64 with 17-128 KiB and 9-14 with 1-4 MiB. With 1-4 MiB, `5249ced` wrote 383-437 MB/s before replication, `f2af3c7` 418-449 and
GlusterFS 287-303. The ranges of the two commits overlap, so that is no established gain. A trial of the commands, on a machine with 5 stolen
processors, gave GlusterFS 2,510 operations per second with 4 KiB and 663 with 1-4 MiB.

| Against GlusterFS, medians | `5249ced` | `f2af3c7` | Target |
|---|---|---|---|
| 4 KiB, throughput | 9.2 times | 4.7 times: **missed** | 10 |
| 17-128 KiB, throughput | 4.4 times | 3.3 times: **missed** | 10 |
| 1-4 MiB, throughput | 1.27 times | 1.40 times: **missed** | 2 |
| 1-4 MiB, p99 | 1.32 times | 1.12 times: **missed** | 0.5 |

With 4 KiB, the p50 of a `stat` is 2.0-2.1 ms against 0.6-0.7 at `5249ced`, and that of a create 5.8-6.9 against 4.1-4.3.
[mount-request-cost.md](mount-request-cost.md) has the mount's profile and each change's gain.

`benchmarks/source-tree` ran on a fresh hlfs cluster with one mount, and on the GlusterFS volume after its three loads. It has not become faster
than at [`47683ca`](#a-source-tree).

| Seconds | `5249ced` | `f2af3c7` | Ratio of the medians | GlusterFS |
|---|---|---|---|---|
| `tar -x` | 3.375, 3.124, 2.981 | 5.816, 5.363, 6.183 | 1.9 | 10.215, 12.447, 10.480 |
| `ls -lR` | 0.158, 0.162, 0.170 | 0.833, 0.848, 1.036 | 5.2 | 0.490, 0.695, 0.499 |
| `find` | 0.061, 0.056, 0.059 | 0.387, 0.349, 0.433 | 6.6 | 0.489, 0.672, 0.484 |
| `rm -rf` | 0.970, 1.124, 1.005 | 1.888, 1.693, 2.088 | 1.9 | 3.003, 4.087, 3.109 |

### The library's loss

These four variants of `f2af3c7` alternated on another machine of the same type, with at most 0.2 stolen processors. All had 1,536 workers and 4 KiB files.

| Shards per server | Protocol threads | Operations per second | p99, ms | CPU µs per operation |
|---|---|---|---|---|
| 8, the default | 8, the default | 105,479, 155,181, 112,380 | 115, 45, 109 | 147, 126, 136 |
| 8 | 1 | 144,506, 169,962, 123,769 | 57, 56, 100 | 129, 107, 121 |
| 1 | 8 | 185,663, 179,862, 182,400 | 32, 48, 56 | 102, 100, 97 |
| 1 | 1 | 162,663, 168,096, 177,289 | 70, 73, 49 | 109, 103, 103 |

[Eight shards](shards-per-server.md) lower the median by 38%, and take 36% more CPU time per operation. With eight shards, the
[protocol threads](protocol-threads.md) cost throughput in each round, but the ranges overlap. Here 12 servers share 32 processors, so those
threads have none of their own. Runs with eight shards also vary far more. The cause of that is unknown; these runs have no profile.

## Before those changes: `019af23`

The order was `5249ced`, GlusterFS, `019af23`, GlusterFS, three times, so GlusterFS has six runs.

| Files | System | Operations per second | p99, ms | CPU µs per operation | Stolen |
|---|---|---|---|---|---|
| 4 KiB | `5249ced` | 38,317, 35,010, 39,557 | 5.3, 6.4, 5.5 | 538, 585, 521 | 0, 0.3, 0 |
| | **`019af23`** | 15,469, 14,008, 13,906 | 12.3, 13.9, 13.8 | 1,169, 1,245, 1,226 | 0.1, 0.5, 0.8 |
| | GlusterFS | 4,082, 3,428, 3,193, 3,538, 4,068, 3,384 | 59, 68, 72, 66, 59, 70 | 5,814-6,645 | 0.1, 1.1, 1.6, 0.6, 0, 0.7 |
| 17-128 KiB | `5249ced` | 17,619, 12,354, 17,333 | 20.8, 32.6, 21.2 | 1,321, 1,650, 1,335 | 0, 0.7, 0 |
| | **`019af23`** | 10,306, 10,723, 11,201 | 27.8, 26.8, 23.7 | 1,722, 1,724, 1,699 | 0.2, 0.1, 0.1 |
| | GlusterFS | 3,575, 2,716, 2,886, 3,005, 3,340, 3,448 | 60, 80, 78, 74, 67, 66 | 6,328-7,126 | 0.2, 1.7, 0.7, 0.8, 0.2, 0.1 |
| 1-4 MiB | `5249ced` | 1,526, 1,532, 1,536 | 150, 174, 212 | 9,124, 8,179, 8,080 | 0, 0, 0 |
| | **`019af23`** | 1,524, 1,463, 1,453 | 132, 155, 145 | 7,452, 7,237, 7,373 | 0, 0, 0 |
| | GlusterFS | 1,255, 1,288, 1,320, 1,275, 1,329, 1,349 | 116, 123, 120, 129, 114, 117 | 12,794-15,731 | At most 0.2 |
| 4 KiB, library | `5249ced` | 132,153, 122,044, 138,554 | 53, 54, 47 | 154, 158, 144 | 0.1, 0.6, 0.1 |
| | **`019af23`** | 161,162, 160,755, 156,431 | 52, 37, 37 | 112, 114, 116 | 0.2, 0.4, 0.6 |

No run of hlfs had an error, a wrong answer or an fsck violation. GlusterFS had no error, but wrong link counts in every run: 52-80 with 4 KiB,
42-78 with 17-128 KiB and 7-19 with 1-4 MiB. With 1-4 MiB, `5249ced` wrote 422-423 MB/s before replication, `019af23` 395-415 and GlusterFS
335-368. Their p99.9 was 280-339, 394-520 and 148-162 ms. The disk's limit was not measured.

| Against GlusterFS, medians | `5249ced` | `019af23` | Target |
|---|---|---|---|
| 4 KiB, throughput | 11.0 times | 4.0 times: **missed** | 10 |
| 17-128 KiB, throughput | 5.5 times | 3.4 times: **missed** | 10 |
| 1-4 MiB, throughput | 1.17 times | 1.12 times: **missed** | 2 |
| 1-4 MiB, p99 | 1.47 times | 1.23 times: **missed** | 0.5 |

### The loss with small files

The p50 of a `stat` rose from 0.6-0.7 to 2.5-2.7 ms, that of a 4 KiB read from 0.8-0.9 to 3.0-3.3 ms, and that of a create from 3.7-4.2 to 7.3-8.3 ms.
The first guess was the rule that polls only above a third of utilization ([light-load-cpu.md](light-load-cpu.md)). It explains little.
These runs of 6 s with 4 KiB files alternated in pairs, each pair on another machine of the same type:

| Code | Operations per second | p99, ms | Stolen |
|---|---|---|---|
| `5249ced` | 21,026, 21,687, 27,933 | 13.2, 12.4, 9.0 | 3.2, 3.0, 2.0 |
| `7c5e731` | 9,801, 12,678, 15,064 | 21.0, 15.7, 12.9 | 2.9, 1.7, 1.0 |
| `fdf0120` | 11,783, 14,236, 10,226 | 16.6, 13.7, 20.0 | 1.5, 0.5, 1.8 |
| `fdf0120` with `kMinimumUtilization` 0 and `kLongYield` 10 s | 13,604, 15,338, 13,878 | 15.0, 12.8, 14.4 | 1.0, 0.3, 0.8 |

The two runs with the fewest stolen processors differ by 8%. At `fdf0120` the four busiest threads of the mounts used 99% of a core each, and the
twelve busiest of the servers 45-96%, polling included. The library became faster, and all three operation types gained about 2 ms or more. That suggests a
queue at each mount's event loop, which without kernel entry timeouts serves 9.3 FUSE requests per operation instead of 6.0. These runs have no profile,
but more mounts help: with the same 64 threads, `47683ca` served 14,064 and 15,486 operations per second through four mounts, and 21,712 and
21,202 through eight (`POSIX_MOUNT_COUNT`), at a p99 of 14.1, 12.4, 10.4 and 10.6 ms.

### A source tree

`benchmarks/source-tree MOUNT /usr/include/boost/spirit` has 1,178 entries. The commits alternated, each run on a fresh cluster of 12 servers
with one mount, and no processor was stolen. One process queues nothing, so this loss is latency per call. Unconditional polling was not tried here.

| Seconds | `5249ced` | `47683ca` | Ratio of the medians |
|---|---|---|---|
| `tar -x` | 3.61, 3.21, 2.99 | 5.54, 4.89, 5.44 | 1.7 |
| `ls -lR` | 0.192, 0.161, 0.154 | 0.791, 0.876, 0.862 | 5.4 |
| `find` | 0.079, 0.062, 0.070 | 0.386, 0.318, 0.327 | 4.7 |
| `rm -rf` | 1.17, 1.11, 1.00 | 1.88, 1.74, 1.83 | 1.6 |

### Directory renames

One run of `47683ca` with 6 servers and 4 mounts. Each process renames its own directory for 6 s. fsck found no violation.

| Processes | Destination | Renames per second | p50, p99, ms |
|---|---|---|---|
| 128 | The same parent | 6,468 | 19, 29 |
| 1 | Another parent | 453 | 2, 5 |
| 16 | Another parent | 1,967 | 8, 13 |
| 128 | Another parent | 1,797 | 70, 91 |
| 512 | Another parent | 1,896 | 262, 352 |
