# What grows with the number of clients and servers

The target is 1,000 servers under 10,000 separate clients. `simulated_growth` ran at three smaller sizes, with 13.3 clients and 67 calls per second for each initial server
(a quarter of the target's rate), 8 shards per server and five voters, before snapshots were added. One seed each. The largest run had used 15 CPU minutes and 11 GB when it
was stopped in its final check, so the target's size was not run. No run had an error or a wrong answer.

```sh
simulated_growth --servers 120 --added-servers 40 --clients 1600 --workers 1600 --rate 8000 --preload 6000
```

Received messages per second, before → during the growth:

| Servers | Clients | Calls per second | Median server | Busiest server | Busiest client | Connections per server, before |
|---|---|---|---|---|---|---|
| 30 → 40 | 400 | 2,000 | 966 → 1,110 | 2,007 → 2,140 | 46 → 46 | 383 |
| 120 → 160 | 1,600 | 8,000 | 811 → 997 | 5,014 → 5,100 | 51 → 49 | 725 |
| 240 → 320 | 3,200 | 16,000 | 784 → 940 | 8,758 → 9,324 | 49 → 47 | 941 |
| 120 → 160 | 1,600 | 2,000 | 504 → 636 | 5,523 → 5,800 | 48 → 39 | |

The median server, the busiest client and the messages per call (22 before, 30 to 32 during) do not grow. Connections grow more slowly than the clients.

**One server's messages grow with the clients,** by about 2.5 per second for each, whatever their call rate. It is the same server before and during the growth. In a run with 30 servers,
setup included, it had answered 5,620 lookups, 8,667 reads of attributes and 4,980 pings, and another server 1,089, 366 and 22. The pings match the 5,045 clock checks that
clients sent alone. So it is probably the holder or home of a directory on every client's path, whose leases they all renew; the requests were not traced to that directory.

Extrapolated to 10,000 clients, that server receives 26,000 messages per second. It used 19% of a core at 3,200 clients without system calls and TLS, so about 55% then.
Nothing was changed. Longer leases for directories that never change, or clock checks at a server of the client's choice, are the next things to try.
