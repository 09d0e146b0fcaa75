# A restarted voter waited for an excluded member that it never probed
Status: fixed

- **Found by:** the simulation campaign: seeds 37099, 61692 and 67742 [of 100,000](simulation-seeds-stall.md).
- **Symptom:** One member of a shard was excluded, and a join moved its replica to another server. One of the two voters then lost its disk, and the
  other one restarted. Although all servers were up, the shard reported `SHARD_LOGS_LOST` and waited for `hlfs cluster recover --accept-data-loss`.
  Nothing was lost: the restarted voter had every committed entry.
- **Cause:** Beside an empty voter, a restarted one [waits for the log of a third server](old-disk-forms-second-cluster.md). It probed the voters,
  the placement and the servers that had contacted it. A leaving member is not in the placement, and a learner contacts nobody.
- **Fix:** During that wait it probes the excluded members too. The conditions for the end of a recovery are unchanged: the same answer already
  counted if that member was in the placement, had restarted, or had asked for a vote.
- **Test:** `RaftExclusionTest.RestartBesideAnEmptyVoterProbesTheExcludedMemberThatIsLeaving`, and the three seeds in `regression_seeds.txt`.
  It was not reproduced with separate processes.
- **Cost:** One more probe for each excluded member in each round of that wait.
