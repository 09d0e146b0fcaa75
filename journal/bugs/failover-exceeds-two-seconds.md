# A change of a directory waits over 2 s after its leader fails

Status: fixed

**Found by** a developer model's failover benchmark, whose longest stall was 2,097 ms.

**Effect.** A rename, `rmdir` or `chmod` of a directory missed the promised 2 s. In the simulator, 16 of 20 seeds took 2.01 to 2.05 s.

**Cause.** The new leader waits for its predecessor's directory leases, which lasted 2 s; see [failover.md](../failover.md).

**Fix.** `directory_lease_duration` is 1,750 ms.

**Cost.** A seventh more lease renewals, by calculation. Not measured.

**Test.** `FailoverTimeTest.DirectoryChangesWithinTwoSecondsOfLeaderFailure`.
