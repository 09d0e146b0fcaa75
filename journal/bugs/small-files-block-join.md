# A join did not finish on small disks that small files had filled
Status: fixed

- **Found by:** a tester model, in 5 of 10 runs on disks of 250 to 290 MiB.
- **Symptom:** After the last write, a server used up its reserve. It could not create the new shards, so `cluster join` timed out.
- **Cause:** Writers outpaced the flushes, so the unflushed rows exceeded the reserve. The log meanwhile kept 80 MiB that it no longer needed.
- **Fix:** A server counts as full while its unflushed rows would leave less than half of the reserve. Near the last quarter, idle
  replicas release their log records, and surplus segments are deleted until that quarter is free again.
- **Test:** `DegradedServerTest.SmallFilesThatOutpaceTheFlushesLeaveAQuarterOfTheReserve`.
- **Cost:** A disk that another program keeps full has 12 MiB of spare
  segments instead of up to 256 MiB.
- **Attempts:** On simulated disks of 200 MiB with 100 ms per job, 12 of 24 servers ended below 1 MiB. The first change alone left 4, the
  second alone none, and both one. The first is kept because the log cannot shrink while no flush fits. Those runs deleted all
  surplus segments at once, which made a full disk accept writes again and use up that slack.
