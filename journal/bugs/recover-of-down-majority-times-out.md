# `cluster recover` of a majority that is down runs for its whole timeout

Status: fixed

**Found by** a reviewer model.

**Effect.** With two of three or three of five voters of a shard down, the command ran for 60 s and then printed the status, which did not say what to do.

**Cause.** No recovery revives such a shard, and the command did not check for it.

**Fix.** After the 15 s in which empty servers may start, it fails if every surviving member of a group reports voters of which half are named and down. The error says to start
those servers with empty directories. Groups of two voters are exempt, since a learner can replace one.

**Test.** `FiveVoterTest.RecoveryOfMajorityThatIsDownFailsEarlyWithRemedy`. With five voters, the recovery of two servers took at most 8 s in 96 simulated runs
(`RecoveryOfTwoServersSucceedsAfterPowerLoss`).

**Cost.** Named servers that start between 15 and 60 s after the command need a second command.

**Related.** `BLOBS_MISSING` was reported to last for minutes beside a dead server. With five voters it lasted at most 3 s beyond a short workload in 72 simulated returns of a server, and at most 15 s
after the recovery of two. A fetch can wait that long for a silent peer, which is the probable cause of the latter.
