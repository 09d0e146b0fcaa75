# A disk from the time of one server serves alone

Status: fixed

**Found by** a tester model.

**Effect.** After a restore of that disk, the server answered and acknowledged without its peers, and those writes were lost.

**Cause.** Its log names no peer to ask.

**Fix.** A witness file outside the data directory. The rejected options are in [raft-recovery.md](../raft-recovery.md). The restore
of the whole machine [remains open](restored-witness-serves-alone.md).

**Test.** `test_restarts.py::test_disk_from_the_time_of_one_server_does_not_serve_alone`,
`RestartTest.IsolatedOldDiskNeverServes`.

**Cost.** A sole server needs a writable witness directory to grow.
