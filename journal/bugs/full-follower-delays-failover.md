# With one full disk, the failover from a silent leader took 30 s
Status: fixed

A tester model filled one of three disks to its reserve, wrote files of 30 kB and paused the leader's server. A listing took 29.8 s, against 1.0 to 1.3 s without the full disk.

**Cause.** The new leader cannot commit without the full follower, which has to pass the entries whose blobs it lacks. Its fetch waited for the silent leader until
the bulk timeout. After that, it used its reserve for only one blob per lease duration.

**Fix.** Three steps, with the duration of the listing after each:
1. A fetch for a waiting entry stops waiting for a peer once another server has become the leader: 10.4 s.
2. A follower that blocks a commit keeps using its reserve, one entry at a time, until the commit index advances: 2.2 s.
3. Before the first commit of a term, it concludes this after a quarter of the lease duration: 1.4 to 1.6 s in three runs.

If the waiting blobs exceed a quarter of the reserve, one more failed attempt precedes their deferral. That case was not timed.

**Test.** `FailingDiskTest.FullFollowerDoesNotDelayTheFailoverFromASilentLeader`.

**Cost.** A transfer that spans a leader change may be repeated. Not measured. The limits on the use of the reserve are unchanged.
