# A follower with a hung data disk delays a failover

Status: fixed

**Found by** a tester model.

**Symptom.** Of five servers, one has a hung data disk, and another is killed. The last write returns after 6.4 to 7.2 s, against 1.2 to 1.7 s if the first is
paused instead.

**Cause.** From the code and the counters: `start_pre_vote` ignores the stalled disk. The follower gets the votes, but `count_votes` waits for `durable_term_`.
Each granted vote resets that voter's election deadline, and the follower repeats its campaign sooner until its backoff exceeds about 1 s.

**Fix.** A replica starts no pre-vote while its term is not durable, or while a log write has been pending for a lease duration. An idle replica has no such
write, so one that declines the leadership, as all do after 4.5 s of a hung disk, begins its first campaign 450 ms later, after the others.

**Cost.** A failover takes 450 ms longer if only replicas that decline the leadership can win. A disk that hangs less than 4.5 s before the leader fails can still cost an idle
group one election.

**Also found.** In 2 of 3 runs of the integration test, the server's event loop itself waited in `io_submit`: ext4 updates the file's times through its journal despite `RWF_NOWAIT`. The server
then looks paused, which delays no election, and the status says `SERVER_DOWN`. The test accepts that state too.

**Test.** `RaftElectionTest.FollowerWithHungDiskDelaysNoFailover` and `CandidateWhoseTermIsNotDurableCampaignsOnce`; `test_hung_disks.py::test_failover_beside_a_hung_follower_is_quick`.
