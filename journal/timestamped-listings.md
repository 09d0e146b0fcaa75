# Timestamped listings

## Problem

A listing takes three rounds: the grants from the home, a page from each holder, and a confirmation. In a directory that
changes all the time, it fails twice and then delays the writers.

## The prototype

Commit `0512e22`. The home's reply carries its hybrid clock's time. Each holder keeps two seconds of entry changes in memory,
and rolls its snapshot back to that time. It refuses later prepares with an earlier timestamp. There is no confirmation and
no barrier. The prototype keeps no history of handoffs, and assumes that the clocks agree, which is its best case.

120 machines, three alternating runs; [grants.md](grants.md) describes the setup. Each of 8 clients ran `--workload
large-directory --workers 64 --rate 640 --preload 2000 --file-size 0` for 7 s: 630 creates and 10 listings per second in a
directory on all 120 shards. The other clients ran the pipeline mix. Several clients started too late to report, and one
run of the three-round protocol has no report of the large directory.

| | Three rounds | Timestamped |
|---|---|---|
| Listing of 24 names, p50 | 11.4, 12.2, 11.4 ms | 6.9, 7.0, 6.9 ms |
| Its requests, by count | 10 | 5 |
| Listing of the busy directory, p50 from its scheduled start | 754, 999 ms: it cannot keep the rate | 23, 31, 29 ms |
| Creates beside it, p50 / p99 | 10.1 / 60, 10.5 / 45 ms | 6.2 / 22, 6.8 / 35, 6.8 / 29 ms |
| Wrong answers: an acknowledged name is missing | 0 | **72, 54, 65** in about 560 listings each |

## Why it was rejected

It is faster in every respect, and wrong. A create can be acknowledged with a timestamp above the home's clock, and a listing
that starts later then omits it. No clock was stepped on the machines, whose clocks agree within tens of milliseconds. In the
simulator, with steps of one client's clock, 13 of 20 listings lacked a file (the commit has that test).

No repair keeps the gain under a fault model with clock steps:

- Waiting out the clock error needs a bound on it, and adds that bound to every listing or every write.
- Restarting when a holder has a later change never ends in a busy directory. It also allows a listing to contain a create
  but not an earlier one, on a holder that was read first and whose clock is ahead.
- Collecting the maximum of the holders' clocks takes a round of its own, and has the same flaw unless writers wait between
  the two rounds.

Narrow layouts took most of the cost of small listings instead: their p50 fell from 23-26 ms to 12-14 ms.

## Open

A busy directory on 120 shards cannot be listed 10 times per second, since each listing first makes two attempts that must
fail. Not tried: a client that remembers such a directory and asks for the barrier at once.
