# The baseline

The tag `baseline` is commit `71c9898`: the first on which `make demo`, `make test` and the end-to-end checks all passed.
The main job had first run earlier, at `8ee39a5`, where the simulation campaign still failed on an
outage after a voter's removal. A few optimizations lie between the two ([hot-path.md](hot-path.md)).

## Beside GlusterFS

One 32-vCPU AMD EPYC virtual machine with one virtio disk, 12 servers with three replicas, 4 KiB files. The POSIX generator
ran 64 threads on 4 mounts. GlusterFS 10.3 had its metadata-cache options, its fastest configuration. Three runs each.

| | Operations per second | p99, ms | CPU µs per operation | Wrong link counts |
|---|---|---|---|---|
| GlusterFS, 10 s | 3,480, 4,171, 3,482 | 65, 57, 67 | 6,081, 5,589, 6,315 | 72, 86, 95 |
| `71c9898`, mounts | 18,148, 18,952, 16,284 | 9.5, 9.5, 11.5 | 695, 657, 749 | 0 |
| `71c9898`, library, 1,536 workers | 81,482, 83,629, 76,565 | 98, 119, 121 | 203, 188, 198 | 0 |
| On another machine of that kind, on all CPUs: GlusterFS, 8 s | 2,902, 3,123, 3,319 | 80, 73, 70 | 6,817, 6,591, 6,516 | 51, 57, 58 |
| On a third, on all CPUs: `8ee39a5`, mounts, 4 s | 12,885, 14,778, 13,837 | 30, 17, 23 | 868, 794, 816 | 0 |

The first three rows alternated on one machine, without the CPU that takes the disk's interrupts. At 10,000 operations per
second, growing to 16 servers raised the baseline's p99 from 5.2-5.7 ms to 18-25 ms, at 2,700-3,900 files per second.

## What the baseline showed

- The first cluster that started ran the pipeline mix through mounts without a wrong answer. The layers had been written
  against fixed headers and never run together.
- In that first build, with the generator on four mounts, 12 servers grew to 16 in 4.4 s, and 1,982 of 8,192 files that were in place moved (24.2%).
  After `kill -9` of all 16 servers and a restart, all 14,886 names had their identity and content, and fsck was clean.
- The guess before measuring was 40 us of server CPU per operation. It was 220 us at saturation and 500 us under the mounts.
