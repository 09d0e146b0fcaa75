# Expiring client records without trusting clocks

## Problem

A shard must forget clients eventually, and must then refuse a delayed copy of a request whose record it has dropped. Wall
clocks can step.

## Options

- **Stamp requests with the client's clock**, and refuse stamps below the newest expired one. Safe, but one client with a
  clock far ahead raises that floor for everybody, and other clients' repeats then fail with an unknown outcome.
- **Open a session per shard.** One more round trip and log write for each of up to 1,000 shards that a client touches.
- **Stamp requests with the shard's own log index** (chosen). Every reply carries the applied index, and a request carries
  the latest one that the client has seen from that shard. Its record would have a higher index, so "no record, and the stamp
  is not below the expired index" proves that it has not executed.

A request with an older stamp is refused; the refusal carries the index. If that request was a repeat, its outcome is
unknown. To keep this rare, a client first pings a shard that has not answered it for 5 minutes. The first version had no
ping, and started a new attempt if its own clock showed less than 10 minutes since the first copy. A client whose clock had
stopped then appended twice ([stopped-clocks.md](stopped-clocks.md)).

Records are keyed by slot, as in NFSv4.1 sessions, so a client has as many rows as it has concurrent mutations, and each
request overwrites one row instead of adding one and deleting another.
