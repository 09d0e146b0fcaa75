# Figures on one machine, before and after the last fixes

Each series had a fresh machine with 32 AMD EPYC vCPUs, on a host with other tenants. The builds alternated, the left one first. Each series ran once.

## One `hlfs rm -r` of a million files beside another client

The question is whether the removal at most doubles the other client's mutation p99. The method is that of [service-figures.md](service-figures.md#one-hlfs-rm-r-of-a-million-files-beside-another-client),
with a limit of 400 s instead of 120. Both builds have `bff6a7e0`, which limits a removal's wait for its admission and came after that series.
The files were created in 16 to 17 s, and every removal finished. No run had an error, a wrong answer or a miss.

| | Before: `c18cd3ad` | After: `370746ea` |
|---|---|---|
| Wait of the vCPUs for the host, s | 0.8, 1.4, 3.5 | 5.9, 0.6, 7.5 |
| Mutation p99 before the removal, ms | 9.3, 4.0, 4.1 | 6.3, 5.1, 7.9 |
| Mutation p99 during it, ms | 10.9, 12.5, 11.9 | 12.5, 12.2, 15.6 |
| Ratio of the two | 1.16, 3.14, 2.93 | 2.00, 2.41, 1.97 |
| Mutation p99 after it, ms | 7.9, 8.8, 8.6 | 7.7, 7.1, 8.4 |
| Mutation p50 before it, ms | 1.5, 1.3, 1.3 | 1.5, 1.3, 1.5 |
| Mutation p50 during it, ms | 1.8, 1.9, 1.8 | 2.0, 1.9, 2.4 |
| Mutation p99.9 before it, ms | 108, 85, 74 | 125, 101, 160 |
| Mutation p99.9 during it, ms | 18, 31, 25 | 24, 22, 27 |
| Duration of the removal, s | 83, 81, 81 | 86, 80, 97 |

**The aim of at most twice the p99 is not met.** Three of the six runs exceed it, and two more are within the histogram's resolution (1.6%) of 2.

The lower median ratio of the new build (2.00 against 2.93) is no gain. The p99 during the removal is 11 to 16 ms in all runs, and the ratio mostly follows the control, which varies from 4.0 to 9.3 ms.
The new build's p50 during the removal is slightly higher in all three runs. Its two slowest runs had the longest waits for the host, so the series does not establish a cost.

Each control has about 4,000 mutations, and again a p99.9 of 74 to 160 ms, whose cause was not investigated. That stall can raise the control's p99, so the ratios on a settled cluster may be higher.
