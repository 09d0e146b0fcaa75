# A leader with a hung or full disk kept leading
Status: fixed

Tester models hung the device of one server, or filled it with another program. Reads and writes of its shards failed at their timeout, under a healthy status.

**Cause.** Only a stalled log write ended a leadership. An upload precedes its log entry, a read has none, and a full disk still syncs recycled segments.

**Fix.** `DiskWatchdog` measures the oldest running job of the log, read and upload queues. After 4.5 s, or as long a backlog of the rows, the replicas decline
the leadership and report why. Reads that wait for that disk are sent to the new leader. The time is counted in ticks, so a paused process is no stall.

Refusing uploads on a stalled follower was tried and removed, because it would fail uploads whenever all disks are slow.

**Tests.** `FailingDiskTest.HungRead*` and `.LeaderWhoseRowsAreNotWritten*`. **Cost.** A list node for each disk job; not measured.
