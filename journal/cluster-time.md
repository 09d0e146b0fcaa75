# The cluster's time slews

## Problem

Clients stamp their buffered writes themselves. When the clock of shard 0's leader stepped, a client that [missed the announcement](bugs/missed-clock-step-reverses-mtime.md)
was wrong by the whole step, and gave a later write an earlier `mtime`. But file times must also stay near the true time, because `make` compares them with those of local files.

## Options

The figures are computed. The error is that of a machine that has received no message since the correction began.

| Option | Error after 2 s, 10 s, 60 s | Time to correct 1 s, 30 s, 10 minutes |
|---|---|---|
| Announced step (the previous design) | The whole step | 3 s |
| Constant rate of 0.1% | 2, 10, 60 ms | 17 minutes, 8 hours, 7 days |
| Constant rate of 1/16 | 125, 625, 3,750 ms | 16 s, 8 minutes, 2.7 hours |
| **Acceleration of 0.0001 per second, up to 1/16** | 0.2, 5, 180 ms | 200 s, 18 minutes, 2.8 hours |

The first plan was the rate of 0.1%. It would have needed a warning and a command for every correction of minutes. With a bounded acceleration, a reply carries the remaining
correction and the current rate, from which `ClockSlew` computes the whole course. So one reply after the start is enough. The peak rate is below the 1/8 at which a hybrid
clock loses its lead; otherwise timestamps could not follow a backward correction.

## When the time still steps

| Case | Reason |
|---|---|
| No server that answers within 1 s has a time to continue, as after a stop of all servers | Only the wall clock shows how long the stop took. A stored time would make every new file look older than it is |
| The difference is at least an hour | A slew would take over 16 hours. Other servers follow only if their own clocks agree |
| The leader's clocks were stopped, and its peers are ahead | The cluster's time does not change |
| The leader's two clocks run at rates that differ by up to 5% | Linux adjusts both together, but the simulator does not. A slew would lag by seconds |

A client that was idle for a minute sends no timestamp in its next request. After a backward correction, that timestamp would move the servers forward again.

## Restarts

The first version lost the slew in a rolling restart. A server that was elected before its first poll had only its wall clock. As the leader of shard 0 it published that
time. As the leader of another shard it put it into its replies, from which every hybrid clock takes a lead. Now `ClockSynchronizer` asks all servers before a shard's service
starts without the time, and takes the first answer. The election has just proven that a majority of that group is reachable. After a stop of all servers it costs one round trip,
or 1 s if a machine does not answer. A stored slew was rejected for the reason in the first row above.

The leader also applied the last 50 us of a slew at once, as it does with any negligible offset, while the followers completed the course. They differed by 27 us. It now completes it too.

## One poll for each server

Each of a server's 32 partitions has a hybrid clock, and each polled shard 0: 39 to 42 requests per second for each server. Now the partition of shard 0 polls, and passes the
reading to the others outside of a parallel phase. It also exchanges their latest timestamps, as the separate polls did. Six idle servers went from 43.2 to 1.3 polls per second each (one run each).

## Tests

`HybridClockTest`, `FileTimeTest` and `test_wall_clock_step.py`.
