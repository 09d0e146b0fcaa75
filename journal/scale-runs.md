# The main job on separate machines, with five voters

## Questions

These were written before the machines were started. One machine cannot answer them, because all its servers share one disk and one set of cores.

1. On one machine the growth's p99 was sometimes a second. Does that occur when each server has its own disk? What do five voters cost there? 12 → 16 servers suffice.
2. Does [one scheduler for each server](background-scheduler.md) move faster than the shards' throttles at the same p99, when the disk is not shared? The same size.
3. What are the p99 and the migration rate at the user's size, 120 → 160 servers at 20,000 calls per second? Does any call fail when two servers lose power in that growth?
4. Is the final code slower than `020d796` on separate machines? 12 → 16 servers, alternating.
