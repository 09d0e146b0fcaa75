# The cost of the correctness fixes

Commit `518bb70` against release 0.1.0, in three alternating runs on an idle machine with 32 AMD EPYC vCPUs.
[performance.md](../docs/performance.md#one-machine-beside-glusterfs) has the commands and every run.

| Pipeline mix | Median throughput against 0.1.0 | Worst run against the best of 0.1.0 | At `f0af831`, on another machine |
|---|---|---|---|
| Mounts, 4 KiB | 33% | 30% | 51% |
| Mounts, 17-128 KiB | 64% | 59% | 76% |
| Mounts, 1-4 MiB | 106% | 102% | 110% |
| Library, 4 KiB | 103% | 82% | 93% |

The fixes were not timed one by one. The probable cause of the further loss with small files is
[`default_permissions`](bug-mount-skips-permission-checks.md), with which a rename takes four round trips instead of two.
