# A follower with a hung data disk delays a failover

Status: open

**Found by** a tester model.

**Symptom.** Of five servers, one has a hung data disk, and another is killed. The last write returns after 6.4 to 7.2 s, against 1.2 to 1.7 s if the first is
paused instead.

**Cause.** From the code and the counters: `start_pre_vote` ignores the stalled disk. The follower gets the votes, but `count_votes` waits for `durable_term_`.
Each granted vote resets that voter's election deadline, and the follower repeats its campaign sooner until its backoff exceeds about 1 s.

**Proposed fix.** Start no pre-vote while a log write has been pending for a lease duration, or while the term of the previous campaign is not durable.

**Test.** `test_hung_disks.py::test_failover_beside_a_hung_follower_is_quick`.
