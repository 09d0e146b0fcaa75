# A rebuild waited for a server that was stopped for maintenance
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Of 12 servers, one was stopped for maintenance and another one failed. A shard of the failed one kept two copies during
  the maintenance, although eight other servers could have taken the third.
- **Cause:** The planner selected destinations without regard to maintenance, and a server in maintenance is never replaced.
- **Fix:** For a replica of an existing group, such a server ranks after all others with as few domain conflicts.
- **Test:** `PlacementTest.RebuildUsesAServerInMaintenanceOnlyForItsFailureDomain`.
- **Cost:** Replicas may move to that server for balance after its maintenance. A copy that was planned before the maintenance, or that
  needs its failure domain, still waits for it.
