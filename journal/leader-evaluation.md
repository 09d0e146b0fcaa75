# The leader evaluates, followers copy rows

## Problem

A log entry can hold an operation, which every replica evaluates when it applies the entry, or the row writes that the
leader computed. A reference file gets thousands of links per second, so changes of one row must pipeline.

## Options

| Option | Reads per mutation | Hot row | Cost |
|---|---|---|---|
| Operations in the log | on all three replicas | pipelines | A failed precondition costs a log write. Waiting for a lock cannot happen in apply, so the logic exists twice: once to plan, once to apply |
| Row writes, with latches until commit | on the leader | one change per commit round | |
| Row writes, against applied plus proposed rows | on the leader | pipelines | Nothing read may be revealed before it commits |

The third was built. Raft commits in order, so an entry may depend on an earlier uncommitted one. Each operation records the
highest log index among the pending rows that it read, and its reply waits for that index.

Two refinements keep reads from waiting for writes that cannot be undone:

- Resolving an intent is *determined*: any later leader would do the same. Its rows carry only the dependency of what the
  resolution read, and the entry needs no sync of its own. Otherwise each `stat` after a rename would wait for a log write.
- A range row changes with every create (entry count, time), and every lookup reads it to check the bucket. That read takes
  no dependency, because buckets only follow committed grants. Otherwise every lookup in a busy directory would wait.

A file id is the birth shard plus the index of the creating entry, so there is no counter row.
