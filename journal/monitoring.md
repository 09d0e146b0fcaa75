# Metrics and the status page

**Problem.** A server is one protocol thread, and a local cluster can have hundreds of them. Metrics must not add a
thread, a lock or a way for a client to stall that thread.

| Option | Verdict |
|---|---|
| prometheus-cpp's registry and its HTTP exposer | Not built: threads in every server, and a lock in every histogram update |
| Beast on an Asio thread | Not built: a thread, and a handoff to read state that only the protocol thread may touch |
| Beast's parser and serializer on the existing event loop; prometheus-cpp only as the text serializer | Chosen |

Requests update plain arrays; the bucket is a bit width. Mutations already read the clock twice for the rebalance
throttle, and share those readings. Other requests gained two clock reads. A time cached for each loop iteration would
avoid them, but would report zero for every request that does not suspend. Their effect on throughput was not measured.

A scrape of a server with four replicas (375 lines, 22 KB) cost 1.0 ms of the protocol thread's CPU time, from
`/proc/PID/schedstat` over 100 scrapes on a busy machine, the server's idle work included. So the endpoint accepts one
connection every 20 ms, which limits a flood of scrapes to about 5% of the thread. A cache would have bounded the
formatting but not the accepts.

The same counters travel over RPC (`hlfs metrics`, `hlfs events`), because the servers of a local cluster have no metrics
ports, and benchmarks need the totals of the race counters.

**Wrong guess.** The first test expected refusals after any rebalance, and found none: a client that connects afterwards
has the new map. The test now keeps a client from before the join.

## Packaging

- The client library is one shared object, so an application sees neither RocksDB nor a dozen static libraries.
- Python goes to `lib/python3.11/dist-packages`, which Debian searches under both `/usr` and `/usr/local`.
  It searches `lib/python3/dist-packages` only under `/usr`.
- The format fixture records its servers' addresses, which cannot change, so its test runs in a new network namespace.
  The first generator took "every replica has a table file" for "the periodic flush is over", but configuration
  changes also flush, before most rows exist. It now waits for the flush interval.
