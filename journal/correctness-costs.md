# The cost of the correctness fixes

Commit `65a2d93` against release 0.1.0, in three alternating runs on an idle machine with 32 AMD EPYC vCPUs.
[figures-0.3.0.md](figures-0.3.0.md#one-machine-beside-glusterfs) has the commands and every run.

| Pipeline mix | Median throughput against 0.1.0 | Worst run against the best of 0.1.0 | Median at `518bb70` | At `f0af831`, on another machine |
|---|---|---|---|---|
| Mounts, 4 KiB | 32% | 29% | 33% | 51% |
| Mounts, 17-128 KiB | 60% | 56% | 64% | 76% |
| Mounts, 1-4 MiB | 107% | 100% | 106% | 110% |
| Library, 4 KiB | 92% | 66% | 103% | 93% |

An earlier set of runs, at `88888a5`, is not used: its vCPUs waited 197 to 774 s for the host in four of the six runs, against at most 7 s here.

The fixes were not timed one by one. The probable cause of the further loss with small files is
[`default_permissions`](bugs/mount-skips-permission-checks.md), with which a rename takes four round trips instead of two.

## The second set of fixes

Commit `d399778` against `e805089`, with the same commands, in thousands of operations per second. The host was shared: the vCPUs waited
12, 109 and 70 s in the runs before the fixes, and 193, 27 and 260 s in those after them. So these runs do not establish a cost.
The two runs with the least waiting differ by 10% with 4 KiB files on mounts, where each write now reads its call from `/proc`.

| Pipeline mix | Before | After |
|---|---|---|
| Mounts, 4 KiB | 13.3, 13.8, 6.8 | 7.7, 12.0, 4.0 |
| Mounts, 17-128 KiB | 10.9, 5.1, 10.2 | 6.1, 10.0, 9.6 |
| Mounts, 1-4 MiB | 1.82, 1.96, 1.79 | 1.81, 1.81, 1.53 |
| Library, 4 KiB | 146, 103, 133 | 93, 145, 76 |

## The third set of fixes

Commit `04b272a` against `393559d`, in the same way. The vCPUs waited 316, 93 and 87 s before, and 280, 179 and 97 s after. The ranges
overlap in every row, so a cost below their spread is not excluded.

| Pipeline mix | Before | After |
|---|---|---|
| Mounts, 4 KiB | 7.5, 9.5, 9.4 | 6.8, 8.8, 9.9 |
| Mounts, 17-128 KiB | 4.8, 9.4, 7.2 | 5.1, 6.8, 8.0 |
| Mounts, 1-4 MiB | 1.02, 1.51, 1.74 | 1.21, 1.45, 1.55 |
| Library, 4 KiB | 75, 83, 123 | 93, 96, 84 |

## The last set of fixes

Commit `89b9bb4` against 0.1.0, in the same way, on another machine. The vCPUs waited 8 to 11 s for 0.1.0, and 12 to 43 s for this commit. With 1-4 MiB files,
both versions varied by a factor of two, so these runs do not replace the documented figures.

| Pipeline mix | 0.1.0 | `89b9bb4` |
|---|---|---|
| Mounts, 4 KiB | 36.2, 40.7, 39.1 | 11.6, 10.9, 11.0 |
| Mounts, 17-128 KiB | 17.5, 16.4, 15.7 | 9.0, 9.8, 9.0 |
| Mounts, 1-4 MiB | 0.95, 0.44, 0.43 | 0.44, 0.84, 0.83 |
| Library, 4 KiB | 124, 128, 128 | 120, 125, 112 |
