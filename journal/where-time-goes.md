# Where the time goes

## Questions

These were written before the machines were started. One machine cannot answer them, because its servers share one disk and have no round trips.

1. At 120 → 160 servers and 20,000 calls per second, how far are the growth's duration and the mutations' latency from the limits of the same run? Are the machines busy, is it the tail, or do they wait?
2. Which calls and which servers limit the cluster when 60,000 calls per second are offered?
3. What do the changes to shared references, to the steps of a call and to the growth gain at that size?
