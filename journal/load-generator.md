# The load generator

**Problem.** The headline figure is a p99 during a rebalance at a fixed rate. A generator can spoil it by slowing down
with the system, by dropping failures, or by using the CPU that the servers need.

- **Latency counts from the scheduled start, and a failure is an infinite latency.** Each worker has a fixed schedule.
  Operations that are still unissued after the end are misses, so a stalled system cannot report a good p99.
- **The timeline holds whole histograms for each wall-clock second.** Quantiles do not add up, and the start and end of
  a rebalance are known only afterwards. Histograms let any window of any number of processes be cut out later.
- **Content is a slice of one pool of random bytes.** Creating a file copies nothing and checking it is one `memcmp`.
  Generating each file from a seed would block an event loop for every large file, and inflate other workers' latency.
- **A worker reads through other clients on its own thread,** not through other threads' clients. That tests coherence
  between clients without a thread handoff in the measured path.
- **Workers skip a random part of their cycle before the start.** Otherwise all of them would link at once and later
  delete at once, and the mix would vary from second to second.

**Measured** on 12 local servers on a 32-core machine that other work saturated. In a profile of the pipeline mix,
functions of the generator had 2.7% of the process's samples, without the allocations that they cause; the kernel had 35%
and TLS 10%, and most of the rest was the client library. The `lookup` workload reached 224,755 operations per second with
8 threads, at 28 µs of CPU each.

**Mistakes.**
- The first demo ran 4,000 operations per second on 64 workers. Each then had 16 ms for an operation, so after a stall the
  p99 showed the workers' own backlog, and over 1% of the operations were never issued. The demo now has a worker for
  every 8 operations per second.
- The failover experiment killed the server exactly at the start of a second. The stalled operations had been scheduled
  just before, so the stall appeared in the "before" window. The kill now comes 0.2 s into the second.
- The `large-directory` workload counted a listing that a leader change had ended as an error. The simulator found that;
  the workload now opens the listing again, as an application must.
