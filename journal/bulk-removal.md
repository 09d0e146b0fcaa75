# Bulk removals as background work

One `hlfs rm -r` of a million files [stalled the other clients](bugs/bulk-delete-stalls-clients.md). The aim is at most twice their p99.

Three servers on tmpfs and all clients had four processors of a machine whose load average was 120 to 190. The other client ran `hlfs bench --workers 75 --rate 500`,
open-loop. Its controls are the 20 s before the removal and after the reclamation. Each row is one run, and the controls vary tenfold, so only large differences count.

| Option | Files | Removals per second | p99 of mutations, in ms: before | During | After |
|---|---|---|---|---|---|
| No admission | 1,000,000 | 11,500 | 3.6 | 1,327 | 16 |
| The rebalance's scheduler, with batches per shard | Stopped after 290,000 | 540 at the end | Not recorded | 20 to 62 in periods of 20 s | Not recorded |
| A second scheduler with shared batches, and a window of at least 0.5 | 1,000,000 | 4,100 | 13 | 95 | 6.0 |
| The same with at least 0.1, in which 1.5 times the baseline is slow (chosen) | 300,000 | 1,900 | 53 | 33 | 11 |

The first attempt divided the client's removals among 24 shards, so most batches had one or two and were charged for four. In the second, the minimum window overrode the feedback.

The chosen one is within twice the first control and three times the second, so the aim needs a run on an idle machine. The cost is the removal's duration beside other writers: six times as long here.
The rate without other clients was not measured; the window is then as large as the client's concurrency.

A server could instead detect a client with many removals in progress. That was not built, because a busy mount's ordinary unlinks would wait too. The reclamation is not
admitted separately: it follows the removals at their rate, 10 s later.
